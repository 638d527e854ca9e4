# One long queue for all peer links interrupts commits (open)

**Rare now, but open.** After the changes below, one of 72 runs failed, with a gap of 17 s. The case keeps no logs, so the cause of that run is not known.

**Found by** a model developer, in `tests/cases/04-elections/shared_link_queue_interrupts_commits.py`.

**How it showed.** Three of five nodes share 40 kB/s with a queue of 100 kB, under a load far beyond that. In release 0.2.0 nothing committed for 35 s.
The [peer session](../decisions/205-peer-session.md) was taken for the fix after five passing runs, but about one run in four still had a gap of 15 to 35 s.

**Cause.** When the link slows down, the leader may have an entry of 60 to 130 kB in transit. Forwarded writes took the bandwidth from it, and a needless election sent it again.

**Partial fix.** [345](../decisions/345-commits-behind-a-shared-queue.md) has the four mechanisms, the runs, and what remains.

**Test.** The case, `forward/backoff_test.go`, `consensus/long_queue_test.go`, `TestQueueOfOtherNodesDoesNotEnlargeTheWindow`, and their mutations under `transport/`.
