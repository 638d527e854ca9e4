# Sending each entry into a site once

## Problem

In sites of 2, 2 and 1, release 0.2.0 sent two copies of the log into the second site: 208 Mbit/s at 30,000 handoffs a second. On a link of 150, that site fell
8,000 versions a second behind while the p99 looked normal, and the loss of node 5 then stopped commits for 15 s. A returning site was sent its backlog at a fixed minimum rate, which filled the leader's uplink.

## Options

| Option | Why not, or why |
|---|---|
| A follower replicates by itself, and acknowledges for its site | It would need its own progress tracking, and its word would stand for another node's disk. The rejoin rules count acknowledgements by incarnation, and would all need a second version. Not built |
| The transport delivers one message to two recipients | It is simple for current followers. But two followers that lag are at different indexes, so a returning site would still take two copies of its backlog. Not built |
| The leader sends the append without its entries, and the relay inserts them from its own log | It covers new and old entries alike. The recipient steps the leader's own envelope, so Raft and the rejoin rules see only a slower network. Chosen |

Log matching alone would make the relay's entries right. A checksum of the leader's makes them right after a forced rejoin or undetected damage too, for one pass of xxHash on each side.

No relay is appointed: the follower that is sent an entry first relays it. That needs no election of relays, and handles a slow relay and two lagging followers by the same rule.

Labels are optional, because each follower reports its round trips anyway for the [placement of the leader](212-leader-placement.md). The fault scripts of the review set no labels, and pass on inferred sites.

## Pacing

Raft's storage interface does not say for which follower it reads, which is why the old pacer was one token bucket for all. The queue after Raft has a limit for each follower.
A lagging follower gets as many old bytes as the log gains, and a window on top that follows the round trip of its heartbeats, as in LEDBAT. [journal/211](211-catch-up-across-sites.md) has the later changes to that window. The minimum delay is measured again every 5 s by all followers at once, as in BBR.

The transport's delivery rate was not used for the window. It shows what a link carries once it is full, but the harm to commits comes from a queue on a link that they share, and only a delay shows that.

## Wrong guesses and failed attempts

| Attempt | Result |
|---|---|
| Falling back as soon as the failure detector finds the relay silent | Not built. After a stall of the link, one follower answers a millisecond before the other, so every stall would double the traffic. The evidence is now three answers of the recipient without progress |
| Sending entries to a disconnected follower, as Raft does | In the simulator, a returning site made no progress for 0.8 s, while two copies of dead traffic drained. They now stay in the queue |
| Resending the unacknowledged entries as one append after a fallback | On a link of 1.4 copies, the commit gap was 130 to 160 ms, since an append is acknowledged as a whole. With appends of at most one window it is below 100 |
| A smallest window of 16 KiB, with a target delay of 3 ms | On an uplink of 18.5 Mbit/s, the p99 rose from 17.5 to 56 ms. With 4 KiB it was 22 to 29, and with 2 ms as well 21 to 26 |
| Counting every restart of a relayed stream as a failure of the relay | Raft's repeated probes after a restart reached the limit, and the follower got a second copy for a second. Only restarts without progress count now |

## Results

With the relay alone, on a loaded host, `lagging_site_stops_commits` had no second without a commit instead of 15, and the link into the second site carried 105 Mbit/s instead of needing 208.
The later figures include the peer sessions and their compression, which lower that to 75. They are single runs on an idle 32-core machine, and the steps were not timed alternately.

| Script of the review | Before | After |
|---|---|---|
| `lagging_site_stops_commits` | 15 s without commits | None; p99 wait 70 ms before and after the failure |
| `site_return_delays_commits` | p99 of 265 ms | 100 ms. Two earlier builds failed with 747 and 494 ms while the host's load average was about 60 |
| `file_catch_up_does_not_converge` | Never ready | Ready about 55 s after its start. Two earlier builds, on a loaded host, were still 3 s behind at the end |
| `leader_stays_in_remote_site` | p99 of 644 ms | 165 ms, against 161 before the restart |
