# A bulk job that hashed gigabytes blocked all others

K31, from [72](../decisions/72-bounded-work-on-the-leader.md) and [143](../decisions/143-seeds-and-promises-after-the-speed-work.md). A model developer reproduced it with three nodes of two processors each.
The host had 32 cores and a load average of 100 to 250, so times are rough.

**How it showed.** A client repeated a stream of 1,000 lines with `timeout=10s`. Each line had a failing condition and deleted 20 values of 1 MB. After the first stream, no attempt got a single
line decided. Writes of 30 KB on another node took up to 9.9 s, and seven committed in about 40 s. Small writes were not affected.

**Cause.** The cost of a request omits the stored values that it must hash. The job took all 16 bulk tasks, and none of its requests was evaluated before the last was read. Its timeout discarded that work, and the retry repeated it.

**Fix.** A prefetch reads at most 128 MiB of large values, apart from those of its first request. The rest of the submission becomes a new job with one task, at the end of the queue.
The same stream then had 175 to 549 lines decided in each attempt, and 65 of the other writes committed in 20 s, each within 0.31 s.

**Test.** `sequencer/TestJobThatHashesManyLargeValuesAdvancesInTurns`.

**Cost.** Such a job uses one of the two slots for large values. Hashing 4 GB took 3.6 to 8.4 s, and 1.8 to 2.1 s before.

**What remains.** The stream's group holds its entry node's `bulk_writes` until it ends or times out. On that node, one of 63 writes of 30 KB got 429 after 7.5 s. One transaction can still hash 1 GB in one turn.

## 10,500 history readers

Not changed, because commits did not stop. 500 terminals offered 2,000 tx/s, beside readers that each repeated a page of 1,000 items for 20 s. One run each:

| Readers | Committed per second | p99, ms | Longest commit gap, ms | Elections |
|---|---|---|---|---|
| None | 1,975 | 35 | 29 | 0 |
| On all nodes | 1,976 | 676 | 106 | 0 |
| On the leader | 1,983 | 165 | 131 | 0 |

About four fifths of the reads got 429. With all readers on the leader, single writes waited for up to 2.4 s. The gap of 1.2 s was seen at 30,000 tx/s, which this host could not offer.
