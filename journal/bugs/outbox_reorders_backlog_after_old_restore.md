# After a restore by 0.1.0, an outbox executed its backlog out of order

Case: `outbox_reorders_backlog_after_old_restore`. Found by a model tester.

**How it showed.** The last two of three handoffs ran first and were refused.

**Cause.** The whole batch went out under the old tag before any line was resent. That release retires only the client IDs that it knows, so the others executed in the first pass.

**Fix.** An entry with another tag than its batch goes alone, with its second attempt before the next entry.

**Test.** `tests/TestConformanceOfOutboxOrderAfterARestoreByRelease010` for both clients.

**Cost.** A backlog from before a restore takes up to two round trips per entry, instead of two per 32.
