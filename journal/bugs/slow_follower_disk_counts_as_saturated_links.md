# A follower's slow disk counted as saturated links

**Found by** a model tester, in `tests/cases/04-elections/slow_follower_disk_counts_as_saturated_links.py`. It was a regression of [the check for saturated links](leader_with_saturated_links_is_not_replaced.md).

**How it showed.** Commits needed a follower whose syncs took 0.6 s or more. Every 20 to 25 s the leader asked for an election, and the nodes answered 503 for 3 to 24 s. The case got 960 such answers.

**Cause.** The check attributed all time after the leader's own sync to the links. It then lowered the commit latency to milliseconds, so the transfer and the elections timed out before a sync ended.
Only a new leadership got the wait of 5 minutes, so a leader that stayed repeated its request.

**Fix.** Each node reports in `FlagFastLog` that its log writes take at most 0.5 s. A proposal counts as queued only if, since it was made, a majority without the leader has reported that, has had enough CPU time, and has never been silent for 0.75 s.
Those nodes cannot have caused a delay of 1 s, and can elect a leader among themselves. The election's commit latency is at least 0.5 s, and the wait of 5 minutes starts with each request.
The latency of heartbeats would not distinguish the causes, because they use another connection than the entries.

**Tests.** The case, `TestSlowFollowerDisksDoNotCountAsSaturatedLinks`, `TestSaturationNeedsAMajorityOfHealthyFollowers` and `TestSaturatedLeaderLeavesTimeForSyncsAndDelaysItsSecondRequest`.
Variants of the case with syncs of 0.6, 1.3 and 3 s, on one follower or both, got only status 200. A first simulator test with random sync times passed without the fix, because one short sync restarts the timeout.

**Cost.** One more flag in Raft's messages, which earlier builds ignore and never send. A leader with saturated links stays unless a majority without it is healthy and sends that flag.

**On an overloaded machine** the case can fail with 503s for another reason, and then reports 0 requests for an election. If the only running follower stalls before two slow commits have raised the commit latency,
the leader loses its majority, and an election with syncs of 1.3 s [takes several terms](../../docs/internals/failure-detection.md#elections). A pause of that follower for 1.5 s caused this
in 2 of 2 runs when it came 0.5 s after the syncs became slow, and in 0 of 2 when it came after 12 s.
