# The Java outbox's log grows without bound under steady use, and then refuses appends for good (open)

Case: `java_outbox_log_grows_under_steady_load`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. A terminal that is online appends more often than once per round trip: here every 20 ms, at 100 ms.

**Promise:** JAVA-5 and CLIENT-14. docs/reference/java.md lists the differences from the other outboxes, and this is not among them.

**Observed:** with at most 16 entries pending, the log kept all 30.5 MB that were appended, in 3 of 3 runs. A Python outbox beside it stayed at 1.3 MB. The control, which lets the outbox drain, stayed at 2 MB. Separately, on a 4 MiB tmpfs, the log filled the volume after 1,244 entries of 3 kB, in 2 of 2 runs. All of those committed. With nothing pending, all 256 later appends failed, and a reopening and a flush did not shrink the log.

**Cause:** java/src/main/java/example/hubbard/ledgerkv/OutboxLog.java:78 compacts only when no entry is pending. Python also compacts when the pending entries fit one batch. Compaction needs a new file (OutboxFile.java:152), so it never succeeds once the log has filled the volume, and its failure is ignored.

**Elsewhere:** the missing reserve is known, but not that an outbox whose entries are all sent stays full. From reading, an offline backlog that fills the volume ends the same way.

**Fix hint:** compact with the pending entries and the last batch record, as the other clients do. Compact in place, or keep a block in reserve.
