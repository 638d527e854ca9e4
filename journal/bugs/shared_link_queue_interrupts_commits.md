# One long queue for all peer links interrupted commits

Case: `shared_link_queue_interrupts_commits`. Found by a model developer.

**How it showed.** Three of five nodes share 40 kB/s with a queue of 100 kB, under a load far beyond that. In release 0.2.0 nothing committed for 35 s.
The [peer session](../decisions/205-peer-session.md) was taken for the fix after five passing runs. After [345](../decisions/345-commits-behind-a-shared-queue.md), one of 72 runs still had a gap of 17 s.

**Cause.** The leader briefly lacked a majority, and said so in an append. A follower that suspected it dropped that append, so it rejected all that followed, and the leader sent up to 160 kB again.
Meanwhile a link that sent bursts never counted as saturated, and refilled the queue with a window of 128 KiB. The link that the commit needed had 3 kB/s.

**Fix.** The follower keeps such appends, and steps them if that leader stays. A long queue limits a link to its measured rate for 10 s, and that rate at most doubles per sample. [512](../decisions/512-appends-behind-a-shared-queue.md) has the runs.

**Test.** `TestAppendThatAsksForAnElectionLeavesNoGapInTheLog`, `TestWindowStaysSmallWhenALongQueueHasJustDrained`, `TestOneAcknowledgementAtMostDoublesTheWindowBehindAQueue`, and the tests of 345.

**Cost.** A follower holds up to 16 MiB of such appends until the next one. The case's margin is small: the link needs about 10 s for what the kernel has accepted before the slowdown.
