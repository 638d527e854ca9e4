# 540. Lock convoys on the commit path

## Problem

An execution trace of the full-size profile on an oversubscribed host showed a cause that no CPU profile can show. In 4 s, a follower's workers waited 1,880 s for one lock, that of the key counter of `usage`, and the leader's 818 s.
So **470 workers were parked there on average,** and each wait took 62 ms. Three mechanisms combine:

1. Every 64th caller counted the pending keys under the lock, for about 40 µs by the profile. The kernel or the runtime sometimes preempts it there.
2. Once a waiter has waited for 1 ms, `sync.Mutex` hands the lock from waiter to waiter, and refuses `TryLock`. Each handover needs the scheduler, so the queue lasts while requests arrive faster than that.
3. The reactor replaces each blocked worker, so the next request joins the queue. Afterwards all those workers are active, and stayed so for as long as any task was queued.

The reactor's own lock, the loop's mailboxes, admission, the link meter and the queue of direct reads had smaller queues.

## Changes

`BenchmarkRecordFromTasks` ran with `GOMAXPROCS=8` on four cores of a host with a load average of 130. The builds alternated three times. Each row adds to the one above.

| Change | µs per request | Mean number of workers | p90 delay of a sleeping goroutine, ms |
|---|---|---|---|
| Before | 8.2, 8.7, 7.9 | 217, 170, 157 | 3.4, 3.3, 2.9 |
| Those locks are an `unfair.Mutex`, which any running goroutine may take, and whose release wakes all waiters | 7.0, 8.2, 6.8 | 60, 92, 56 | 5.5, 6.2, 4.6 |
| Keys are counted outside the lock of the pending ones | 5.6, 6.4, 5.4 | 30, 24, 44 | 9.4, 10.3, 7.6 |
| Workers beyond the processor count stop taking tasks | 6.0, 7.2, 5.3 | 8.5, 8.9, 9.2 | 6.9, 7.3, 6.0 |

**Cost.** In that saturated benchmark other goroutines wait twice as long, probably because the workers now use the processors that the convoy left idle. The mutex guarantees no order.

In a trace of a second oversubscribed run with all three changes, the key counter's waits were 57 s on the follower and 151 s on the leader. Those for the reactor's lock were 54 and 27 s, which is no less than before. The two runs had different loads from other jobs.

## What it does not gain

**No change of the cluster's waits was measurable.** [541](541-the-tail-of-the-commit-path.md) has the method. Times are in ms, without and with the change.

| Change | Idle host: p99 | Typical p99 | Oversubscribed host, one run: p99 |
|---|---|---|---|
| The mutex | 11.8, 12.1 | 9.8, 9.4 | 99, 94 |
| Counting outside the lock | 11.9, 12.0 | 9.5, 9.8 | 101, 91 |
| No surplus workers | 11.9, 12.0 | 9.9, 9.3 | 93, 100 |
| A switch that changes nothing | 12.0, 11.9 | 9.7, 9.6 | 101, 93 |

With the mutex the p99.9 on the idle host was 22.3 against 19.0, and the switch without an effect had 19.4 against 21.7. That is too close to call a loss, but a longer run should look at it.
On the oversubscribed host, the generator, the disk emulators and all five nodes lacked processors, which no lock changes. The changes stay because they bound what one preemption causes. A single starved node beside healthy ones was not measured.

**Rejected without a run:** waking one waiter per release, since each would again wait for the scheduling of its predecessor; and dropping keys under contention, since the report would miss hot keys exactly in an overload.
