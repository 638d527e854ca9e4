# An outbox without its log opened empty

Case: `missing_outbox_log_opens_empty`. Found by a model tester.

**How it showed.** Both clients created a new log, and overwrote the sync marker that showed the loss.

**Cause.** They read the marker only when the log had a damaged tail.

**Fix.** A missing log is an error unless the marker is empty. The message names the file to delete in order to accept the loss.

**Test.** `tests/TestConformanceOfOutboxWithMissingRecords` for both clients, and the mutation `outcomes/missing-outbox-opens`.

**Cost.** None.
