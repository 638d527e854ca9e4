# A lost snapshot file was not repaired while one voter was down

Case: `tests/cases/01-store/snapshot_file_not_repaired_with_voter_down.py`, which is also the test. A model tester found it on commit 89fd733. It is a regression of 5dbc8da.

**Symptom.** With one node of three down, a node never replaced a missing delta. It could not hash the exported state, so a backup through the intact node failed.

**Cause.** The online repair refused every file without a majority, and the receiver is no witness.

**Fix.** That part of 5dbc8da is undone. The repair takes a file that no voter contradicts, logs a warning, and makes the comparison with the voters due.
Checking the file against the node's own intact store would be stricter, and was not attempted.

**Cost.** As in 1ef112a, a file that was deliberately altered on the source, with valid checksums, is copied while the only other witness is down. The node's hash of it then counts as a vote.
