# A new node took over the marker of a removed one

Case: `stale_removal_marker_disables_new_node`. Found by a model tester.

**How it showed.** A node in the configuration directory of a removed one reported its own removal.

**Cause.** `removed` and `joined` named no owner.

**Fix.** Both name the ledger and the node, with a checksum. `removed` applies to that node and `joined` to that ledger. A damaged marker, or one of an earlier release, still applies, except that `removed` is deleted if the node is newer than every member in `members.json`. The reason names the file.

**Test.** `config/TestMarkersApplyOnlyToTheirOwner`.

**Cost.** Both files are JSON of format version 1. Earlier releases only check that they exist.
