# An unreadable block in a table was never repaired

Case: `tests/cases/09-disks/unreadable_table_block.py`. A model tester found it on commit 1ef112a.

**Symptom.** The scrub ended the process after every start, or reads got 500 from a ready node.

**Cause.** The engine took no error of the operating system for damage, and the supervisor took every EIO for a failed write. An unreadable block in the WAL or the open chunk ended the process in the same way.

**Fix.** Package `iofault` classifies the errors of all local files, and tells a failed read from a failed write. After a failed read the node closes its replica and reads the file again. If that fails for 4 s while a peer has the data, it rebuilds the store, or replaces the unreadable blocks of a WAL or ledger file with invalid bytes, which the existing repair handles.

**Rejected.** Treating EIO as any other damage writes `store-damaged`, so one transient error on every node would stop the cluster for good.

**Tests.** `engine/TestOnlyAFailedReadIsDamage`, `tests/TestFileThatStaysUnreadableIsReplaced`.

**Cost.** The node does not vote while it waits. The original file stays in `wal.damaged/` or `ledger.damaged/`.
