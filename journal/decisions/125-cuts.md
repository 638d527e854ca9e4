# 125. Cuts

Runs are `bench --local --tls --keys 100000 --warmup 4s` at 30,000 tx/s with three or four faults, once each, on a quiet 32 vCPU machine. The peer traffic passes through the generator. Times are in ms.

| Build | `leader-cut`: median gap, p99 | `leader-cut-in`: median gap, p99 |
|---|---|---|
| Before | 18, 26 | 33, 36 |
| A punctual follower acts on the leader's first report | 26, 23 | 27, 52 |
| Rare collections in the generator, and a lower calm latency from other work | 20, 21 | 26, 24 |
| Fewer handshake slots; not kept | 16, 22 | |

## A leader that cannot receive

Two timeouts ran in turn, and the report of the lost majority waited for the next heartbeat. The leader now sends it at once. A follower whose own loop has been punctual knows that it is not the cause, and adds only its margin for jitter.
[96](96-failure-detector.md) had rejected this, because a stall of two followers could depose the leader. Those now send stall notices, and know of their own stall.
The simulator's gap fell from 25 to 17. The p99 of 52 came from one collection in the generator, which stopped the proxies and raised the next timeout to 53.

## The terminals of a cut-off leader

The others had a new leader after 12 to 17, but the old one refused only after 36. About 200 terminals then dialed at once, which took a median of 3 to 22. They were about half of the requests above 20.
A leader has seen its peers' keep-alives end, so it now refuses 10 ms after the loss of its majority, and does not wait for its queries. docs/performance-under-faults.md has the result.

In three runs the first fault was detected only after 24 to 34, and the later ones after 10 to 14. The detector probably still remembered the start of the load, so the script's warm-up is now 10 s.

## The end of a real cut

Links stayed down for 1 to 2 s after a cut between machines. The test connection's SYN was lost and repeated after a second, and then the stalled stream got 500 ms to resume.
A dial now starts another attempt every 100 ms. If a later attempt wins, the path was down, and the stream is replaced at once. `TCP_RTO_MAX_MS` cannot go below one second.
The proxies of the benchmark lose no SYN, so only a unit test covers this.

## Not explained

The 3.0 s gap of [113](113-promise-check-at-full-rate.md) could not be examined, because its logs were not kept.

## Between machines

With real cuts of a second on commit b6ffd18, the links were back within about 50 ms. Once, 60 ms after a cut had ended, the followers found the healthy new leader silent. Its burst of entries for the old leader is the suspect; that was not examined.
