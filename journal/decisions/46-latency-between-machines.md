# 46. Latency between machines

## The problem

With a leader kill every 3 s the p99 was 266 to 602 ms on separate machines, against 8 ms on one host (journal 21).

All runs: five 8-core servers and one client, a software tunnel, plain HTTP, 4,000 terminals, 30,000 tx/s; times in ms. Exploratory runs last 21 s with
`--keys 200000 --event-keys 200000` and seven kills. The machines differ by a factor of two, and their steal time varied from 0 to 35% of the requested CPU time
within minutes, so single runs show only large effects. The fastest server was lost and replaced during the exploratory runs.

## The floor

A plain echo over 4,000 connections at 30,000 requests/s had p50 3.1, p99 9.6 and p99.9 17. A write through a follower takes three such round trips and a sync, so
about 10 at the median. With little steal time the product had p50 9.0 to 10.6 and p99 24 to 26. **The calm latency is the network's.**

| Per second, calm | Packets in; out | Tunnel, % of its one core |
|---|---|---|
| Client, echo | 30,000; 57,500 | 69 |
| Client, product | 30,000; 56,000 | 71 |
| Follower | 13,000; 9,000 | 22-49 |
| Leader, which sends 58 MB | 22,000; 13,000 | 50-60 |

Nine tenths of a follower's incoming packets are its clients' requests and acknowledgements, so larger peer messages have little to save. Calm runs retransmitted at most 10
segments, and no accept queue ever overflowed. The leader's profile is flat.

A terminal has one request outstanding, and its wait includes its own queue. A model with only that queue and fixed round trips gives a p99 of 19 at a latency of 10. For 8,000
terminals and a round trip of 50 it gives p50 115 and p99 395, which is most of the measured 120 and 470 to 530.

## Where the time went after a kill

An ordinary failover took 12 to 20 from the closed connection to the first reply. The time series showed four other things.

| Finding | Evidence | Change |
|---|---|---|
| The worst intervals came 1.3 s after a kill, and not at it | The restarted node received 16 MiB at once, which is 140 of a link that carries 117 MB/s | Pacing |
| The latency follows the leader's machine | Calm p50 10.6, 16, 22 and 31 with 1, 12, 21 and 26% of steal time on the leader | Named successor; handover |
| The cyclic order elects the node that has run longest, which has collected the most plain terminals | 6,600 to 13,300 retries per run. The bursts overflowed the client's tunnel queue, and each lost segment cost 200 | Named successor |
| A few elections needed a second round, with a gap of 60 to 137 | Traces of the vote messages | Pre-vote rules |

## Options

| Build, with kills | p99 of each run | Kept |
|---|---|---|
| Before | 315, 107, 171, 363 | |
| CUBIC instead of the hosts' BBR on peer connections | 122; with a 512 KiB window 140; with pacing and succession 85 | No. It is within the noise, and calm it had 129 on a slow leader |
| Pacing | 66 | Yes |
| A 512 KiB window, and the fastest machines first by a fixed list | 55 | As the next row |
| Pacing and the named successor | 52, 69 | Yes |
| The same, with batches every 1 ms | 125 | No |

| Calm, 10 s, the same leader | p50 | p99 |
|---|---|---|
| Unchanged, twice | 10.6, 12.0 | 26, 30 |
| `GOMAXPROCS=4` | 10.6 | 40 |
| Forwarded messages every 2 ms, which cut the leader's incoming packets by a fifth | 11.3 | 28 |
| Batches every 4 ms | 10.9 | 27 |
| Batches every 1 ms, on another leader, against 9.0 and 24 | 8.2 | 24 |

**Wrong guesses:** that fewer packets would help; that BBR's pacing or its window probes delayed entries (its socket had unsent bytes in under 1% of the samples); and that
hedges cause the Go client's tail. That client had a p99 of 119 and 102 with hedges, 170, 101 and 108 with almost none, and 107, 144 and 289 with a later hedge. Its
terminals return to a restarted node, so each kill displaces a fifth of them, and all 4,000 share one tunnel queue, which dropped packets in every such run.

### Pacing

A smaller `MaxInflightBytes` would also limit current followers over a long round trip. The limit is instead on entries that the leader has already applied, which only a lagging
follower needs. A constant rate would slow catch-up on a fast network. The step therefore follows the commit latency, which rises when the link queues. The first version capped
the credit below one large entry, and a follower never caught up with entries of 600 KiB; `TestBusyLeaderPacesLaggingFollower` found that.

### The named successor

Followers report how long applying takes. The work is identical, so the figure compares machines, their load included: 0.3 on the fastest and 1 to 3 on the slowest. The time to an
acknowledgement was rejected, since round trips between pairs differ by more than that.

A restarted node has no plain terminals, so it is often named within 2 s, and the next kill displaces few clients. Part of the gain is thus specific to repeated kills. The Go client's
terminals return within 2 s and gain less. A node that has just restarted with a very large state may be named while it still loads filters; that was not measured.

### Pre-votes

A dying leader's last entries can arrive after its exit connection has closed. The successor's first pre-vote is then rejected for a short log. It campaigns again 2 ms later, and Raft counted
the old rejections for the new campaign, while their senders granted it and deferred their own. Rejections without a later term are now dropped.

In the retry, two nodes campaigned within one round trip and split the vote. A granted pre-vote now defers the node's own campaign before its timers are checked, and of two overlapping
pre-candidates one withdraws. All three rules only drop or delay messages. `election_test.go` has a script for each, which fails without the rules.

## Leaving a slow machine

| Rule | Result |
|---|---|
| Hand over after a long backlog | Rejected: it is an election under every overload |
| Hand over if the leader applies much more slowly than a follower | Rejected: leading alone made the same machine about twice as slow |
| Hand over on steal time, if the successor has much less | Chosen. Nodes on one host, and machines without steal time, never qualify at any load |

In one run at the threshold of 15%, p50 and p99 per interval fell from about 16 and 40 to 13 and 30, for one gap of 28. The rule does not see a slower processor or a container's CPU limit. Where a
hypervisor throttles whichever machine leads, each node hands over at most once in 10 minutes.

## Before and after

Alternating runs of 30 s; each pair started with the same leader, and the calm ones after 20 s of warm-up. A cell is p50 / p99 / longest gap. Every run passed the checks of `bench`.
The later build also has unrelated changes to scans and the client.

| Scenario | Before | After |
|---|---|---|
| Ten kills, plain driver | 16 / 145 / 90; 15 / 213 / 74; 14 / 130 / 90 | 17 / 81 / 74; 15 / 77 / 19; 12 / 50 / 25 |
| Ten kills, Go client | 28 / 317 / 97; 16 / 168 / 72; 16 / 211 / 70 | 21 / 213 / 52; 15 / 145 / 107; 14 / 94 / 29 |
| Calm; no leader reached the threshold for a handover | 16 / 59 / 32; 11 / 35 / 17; 12 / 33 / 16 | 16 / 51 / 19; 14 / 44 / 31; 11 / 31 / 21 |
| 24 ms added to what each server sends, 8,000 terminals, four kills in 24 s | 196 / 1,245 / 201; 465 / 5,538 / 170 | 195 / 1,114 / 163; 303 / 2,310 / 291 |

So the kill rows of journal 21 overstate the gain: these machines gave the old build 130 to 213. In two traced runs with 15 kills each, every election succeeded in its first round.

On one 8-core host (`bench --local --rate 5000 --terminals 1000 --keys 20000 --duration 12s --fault leader-kill`, three alternating pairs on each of the five servers), the median
p99 was 22.9 before and 19.3 after, and the median p50 5.1 and 5.3. The p50 was higher afterwards in ten of the 15 pairs; runs of one build differed by more.

Overload could not be produced here. At 160,000 offered, the client's tunnel saturated first, at 26,000 committed a second; there was no election. An attempt with 16,000 terminals used
up the client's 16,384 ephemeral ports. That probably also explains the next run, which fell 6 s behind during its warm-up while the servers were nearly idle.

## 40 million keys again

The method of journal 30, with a cap of 1.6 GiB. The load took 158 s. docs/performance.md has the second series.

| Series | Zipf: p50 / p99 | Uniform | Uniform with one kill: p99; gap |
|---|---|---|---|
| From one minute after the load; the client's machine had 30 to 40% of steal time | 1,286 / 7,176 | 158 / 1,466 | 127; 31 |
| Twenty minutes later, with the nodes stopped in between | 16 / 60 | 25 / 100 | 371; 28 |

In the first run the client's tunnel dropped 60,000 packets and the stores had 32 L0 sublevels; the two causes were not separated. The 371 is a backlog from the cold start, which was
shrinking before the kill. In the second Zipf run, a leader with 24% of steal time handed over during the warm-up, and its machine then had 46%.
