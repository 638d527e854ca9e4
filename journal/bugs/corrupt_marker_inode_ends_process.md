# A corrupt inode of a marker file ended the process

Case: `corrupt_marker_inode_ends_process`. The README listed it without a script. A model developer reproduced it.

**How it showed.** On ext4 with a zeroed inode of `store-damaged`, node 3 exited at its start. After a power loss everywhere, nodes 1 and 2 were not ready within 25 s.

**Cause.** Any error of reading a marker ended the supervisor. So did damaged metadata outside a fixed list of directories, which lacked `ledger.detached/` and `ledger.damaged/`.

**Fix.** The node answers recovery queries, and names the entry in its status, until the marker or the top-level inode is readable. Those two directories are replaced under the rules of `ledger/`.

**Test.** `node/TestUnreadableMarkerKeepsTheReplicaClosed` and `node/TestCorruptInodeOfAnyEntryDoesNotEndTheProcess`. The two directories were tested with injected errors only.

**Cost.** None. The node itself [still needs a repair of its file system](corrupt_ledger_directory_inode_is_not_repaired.md): the marker may forbid service, and can be neither read nor removed.
