# The documented remedy did not open a damaged outbox

Case: `damaged_outbox_stays_closed_without_marker`. Found by a model tester.

**How it showed.** One byte of an acknowledged entry was damaged. Opening failed, also after `outbox.synced` was deleted, so five intact entries could not be sent.

**Cause.** Any later record proves that the damaged one was synced, and that check ignored the marker.

**Fix.** Without the marker, both clients rewrite the log from its intact records. A lost pending entry keeps its sequence and is reported as `abandoned`. The others keep their request IDs, so a lost batch or acknowledgement only causes a retry, as in a disk image.

**Rejected.** Truncating at the damage would open the outbox, but discard every intact entry behind it.

**Test.** `tests/TestConformanceOfOutboxWithAcceptedDamage` for both clients, and the mutation `outcomes/damaged-outbox-opens`.

**Cost.** The rewrite needs memory and disk space for the pending entries. The format version stays 2, but an entry can now lack `transaction`, and an earlier client stops at it with an error.
