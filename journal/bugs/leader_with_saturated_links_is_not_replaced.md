# A leader with saturated links was not replaced

**Found by** a model developer, in `tests/cases/04-elections/leader_with_saturated_links_is_not_replaced.py`; see [the runs beside a slow leader](stalls_beside_a_slow_leader.md), which also records a failed attempt.

**How it showed.** The leader's links carried 20 kB/s. It committed at that rate, behind a backlog that exceeded the clients' timeout, and no write succeeded for 23 s.

**Cause.** Every check of a leader took any commit for progress, and its limits grew with the commit latency that the backlog caused.

**Fix.** A `SaturationMonitor` times one proposal at a time, from the leader's own sync, together with the bytes ahead of it. If such backlogs drain at less than 64 KiB/s for the stall timeout,
the leader asks for an election, with the limits of its latency without a queue. An overload of faster links exceeds that rate, and one of its own disk delays its sync too.
Slow followers needed [a further condition](slow_follower_disk_counts_as_saturated_links.md).

**Tests.** The case and `TestOnlyALeaderWithSaturatedLinksIsReplaced`. In three runs of the case, writes resumed 7 to 9 s after the links slowed down.

**Cost.** No node measures the links between its peers. If all links are below 64 KiB/s and saturated, there is one useless election, and then one every 5 minutes.

**What remains.** A leader whose saturated links carry more than 64 KiB/s stays. If all links are saturated, the backlog can still exceed the clients' timeout, because admission does not follow the rate of the links:
with 20 kB/s on all links, almost no write of the case succeeded, before or after the fix.
