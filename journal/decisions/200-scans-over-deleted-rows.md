# Scans over deleted rows

**Problem.** A delete stays above its put until both reach the bottom run, which takes hours in a large store. Release 0.2.0 remembered only the empty range at the exact start of a scan,
and lost it two flushes after its last use. A model tester found [two](../bugs/queue_poll_rereads_deleted_keys.md) [cases](../bugs/scans_over_deleted_large_values_block_small_reads.md) that this does not cover.

| Option | Result |
|---|---|
| Range deletes in the delta | Not built. A flush would have to read the lower runs to learn that no key lies between two deletes, and the table format would change |
| A compaction of the range that a scan found expensive | Not built. A step takes keys at its tier's cursor only, deletes in the memtables would remain, and reads would cause writes |
| A live-row count per block | Not built. The superseded puts are in other tables than their deletes, and look alive there |
| One set of empty ranges per store, which scans fill and puts split | Kept. It needs no format and nothing in `ApplyEntry` |
| Deferring the read of a block above 16 KiB, which has one row | Kept. Without it even a seek reads one large value in each run |

A range ends right after its last deleted key, and not at the next existing one. Otherwise each key that a queue appends would split it.
A scan looks for a range only after 64 rows, because a seek reads a block of every run, and a range that many puts have split may be short.

**Limit.** The cost is amortized. The first scan after the deletes, or after a restart, passes them once, and up to 127 deleted rows between two keys are passed by every scan.
