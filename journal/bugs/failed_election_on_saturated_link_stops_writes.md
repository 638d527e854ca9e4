# A failed election on a saturated link stopped all writes

**Found by** a model tester, in `tests/cases/04-elections/failed_election_on_saturated_link_stops_writes.py`. [The check for saturated links](leader_with_saturated_links_is_not_replaced.md) exposed it.

**How it showed.** One of three nodes was down, and the other link carried 50 kB/s. After the leader's request for an election no write succeeded, and up to 63 MB queued for 0.5 MB of writes.

**Cause.** The leader asked for an election that needed its own link. The follower ignored the appends that carried the request and rejected a later one, so Raft probed it.
Raft repeats a probe, with up to 1 MiB of entries, after each response to a heartbeat. Heartbeats use another connection and stayed fast, so the copies outran the link.

**Fix.** A request needs [a healthy majority without the leader](slow_follower_disk_counts_as_saturated_links.md). That fixed the case, but writes still stopped in 3 of 4 runs in which a follower was killed just after the request.
So a repeated probe now carries no entries. With that, 230 or more writes succeeded in the last 20 s of each of 6 such runs.

**Tests.** The case, `TestSaturationNeedsAMajorityOfHealthyFollowers` and `TestProbesDoNotRepeatTheBacklogOnASlowLink`.

**Cost.** If the first copy of the entries is lost, the follower gets them one round trip later.
