# 510. Judging a route through a relay

## Problem

The leader knew one kind of evidence against a relay: its follower answers and makes no progress. A slow or half-cut relay never gave that evidence, and a healthy one gave it at every pause of 15 ms, for which it was barred for up to 30 s.

## Options

| Option | Why not, or why |
|---|---|
| Fail a route whenever its follower lags by a second | On a link between sites that carries less than the log, both nodes lag, and each failure repeats the entries in flight. Not built |
| Give a follower the larger budget of its own link and its relay's | Its own link is idle, so a full link would never limit the proposals. Not built |
| Make a barred relay wait for its peer | That stops a relay that is ahead in a catch-up. It now waits only if the logs are equal |
| Compare each hop with the follower's own link | A delay or a queue between the sites shows in both and proves nothing. What remains is the route's own delay. Chosen |

| Evidence, at each answer of the follower | Must last |
|---|---|
| No progress | 15 ms or the commit latency, and 500 ms more in a catch-up that no commit needs |
| The relay has had an append for 250 ms more than the follower's round trip. In a catch-up, the lag must also grow | 200 ms |
| The link to the relay answers 250 ms later than twice the follower's | 200 ms |
| Data waits 250 ms for the relay's link, whose round trip is twice the follower's | 2 s |

A silent relay is not barred, since silence already excludes it. Followers with equal logs are ordered by the end of their last bar, which is a total order, so they cannot wait for each other in a cycle.

## Failed attempts

- With 200 ms for the last row, the queue of a burst moved both nodes of a site to a relay that a stale round trip had placed in their site.
- A first backoff of 1 s for a slow route ended before the follower had reached its relay's log. It is 2 s.
- A change to a relay could overtake the entries on the old route, which makes the follower reject them. Those are now repeated through the relay.

## The queue of an urgent backlog

The control of the barred relay's case failed once on a starved host. In traces of further runs, a brief stall of the commits had lifted the pacing, and 15 MB entered the relay's queue at once. The orders for its site peer waited behind them for 5 s.
An urgent backlog now forms a queue of at most 200 ms to another site (`TestUrgentBacklogFormsABoundedQueue`).

## A site's return

    ledgerkv bench --local --tls --rate 3000 --terminals 400 --keys 10000 --warmup 3s --sites 2+2+1 --link rtt=10ms,jitter=1ms,mbit=18 --outage b --outage-start 3s --outage-duration 20s --duration 100s

This is a tenth of the load, on the link that the guide gives it. The guide states 2.5 times the outage, so 50 s. In place of steal time, a script stopped one of the two returning nodes for 80 ms every 1 to 3 s.
All six runs ran side by side, on a host with a load average above 100, and passed their checks. The new build lacked the changes of the two sections above.

| Seconds until current | Before | After |
|---|---|---|
| Without pauses | 36.0 | 35.5 |
| With pauses | Not within 77, with 77% of the lag left | 37.0 |
| With other pauses | 46.8 | 40.2 |

**The full rate is not established.** One pair at 30,000 handoffs a second on 150 Mbit/s, with an outage of 12 s, overloaded the host and is invalid. Both builds committed 22,000 a second, and cleared at most 14% of the lag in 40 s although the link was 60% full.
The likely reason is that the window takes a starved host's delays for a queue, and then allows only as many old bytes as the log gains. An outage of three minutes was not run.
