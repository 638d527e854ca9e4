# An altered row is served until the next comparison (K13)

Earlier journal entries admitted this, and it has no script of its own.

**Symptom.** A row that is altered with valid checksums is served, and used for conditions, until the voters next compare their state hashes. The daily timer of that comparison restarted with the process.

**Fixed.** The time of the last comparison is in `scrub.json` (`node/TestDailyComparisonKeepsItsTimerAcrossRestarts`). The accidents that kept checksums valid, which are
misdirected writes, lost writes and replaced tables, now [fail the read](leader_bad_block_damages_all_replicas.md).

**Not fixed.** Somebody who writes to a node's disk and recomputes the checksum and the tag is still detected only at the next comparison.
A key for the tags would have to be on the same host, and shared by every node and restore that reads the table. Checking each read against the ledger
needs the archive for pruned records, and cannot cover refusals or show that a row is the newest. What remains is to read every row on a majority, which is another design. I attempted none of these.
A [hash tree](forged_row_is_served_until_comparison.md) has since fixed the edit of a table alone.

**Cost.** One member of `scrub.json`.
