# Overlapping commands damaged the cluster directory

Case: `concurrent_commands_damage_cluster_directory`. Found by a model tester.

**How it showed.** Overlapping renewals left a key that did not match its certificate, and `member list` failed on a shared temporary file.

**Cause.** Nothing ordered the commands, and each rewrote `admin/endpoints`.

**Fix.** A command locks the directory while it changes it, and writes only what differs. Taking the lock also deletes the keys that a killed command left in `.certificate-*` or `.node-*`, which was a separate lead. On a file system that cannot lock a directory, commands run without the lock.

**Test.** `provision/TestLockExcludesOtherCommandsAndDeletesStagedKeys`, `provision/TestRecordMembersMarksRemovedNodes`.

**Cost.** A command waits for a running `member add`.
