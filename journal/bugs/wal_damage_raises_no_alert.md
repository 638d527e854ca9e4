# Damage that a start corrected raised no alert

Case: `tests/cases/09-disks/wal_damage_raises_no_alert.py`. A model tester found it on commit 1ef112a.

**Symptom.** `ledgerkv_damage_found_total` stayed 0 after an inverted byte in the WAL or the open chunk.

**Cause.** Only the repairs of a running replica counted.

**Fix.** The replica reports the damage that it finds while it opens the WAL and the ledger, and the damaged segments that the scrub drops. A record that the end of the file cuts off is a torn write, and does not count.

**Limit.** A power loss that leaves other bytes than zeros or those written at the end of the open chunk also counts, since the node cannot tell it from damage.

**Tests.** `tests/TestDamageThatAStartCorrectsIsCounted`.

**Cost.** The counter has the new kind `wal`.
