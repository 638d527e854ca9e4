# The fleet on separate machines

## Problem

300 clusters had run [only on one disk](34-fleet.md), with a batch interval of 250 ms. Users spread them over machines, at default settings and with TLS.

## The harness

| Question | Options | Choice |
|---|---|---|
| Who starts the nodes? | A coordinator with an agent on each host; independent commands | Independent commands. They share a plan and a start time, and no host accepts commands from another |
| Who orders an upgrade? | A schedule; each node's own supervisor | The supervisor. Node n restarts once node n-1 reports the new build and the cluster is healthy, so a slow cluster never has two nodes down |
| How are files compared with answers? | Download each ledger to its generator; compare checksums | Checksums. A generator sums a hash of each acknowledged transaction, and each host does the same from its own files, so no ledger crosses the network |
| Which hosts share a cluster? | Any five; fixed groups of five | Groups. A host then has four peers, and one group is a model of the fleet. With `--mix`, the median cluster's p99 was 150 ms instead of 90, and a bare round trip 7.8 ms instead of 4.6. That gain may be specific to the tunnel |

## Runs

300 clusters on 40 machines, 188,775 tx/s offered, times in ms. Each of the three sessions had other machines. [docs/operations/fleet.md](../../docs/internals/fleet.md#300-clusters-on-40-machines) has the commands.

| Session and build | Window | p99 of the median cluster | Of the worst | Elections | Note |
|---|---|---|---|---|---|
| 1: 0.1.0 | Calm, 20 s | 205 | Over 22,000 | 5 | Invalid: the busiest clusters fell behind, and 156,575 committed per second |
| 1: the first pacing | Upgrade; calm | | | | No result: the busiest cluster hung. The other 299 had a median of 115 |
| 2: 61251f7 and two uncommitted changes | Upgrade over 50 s | 1,393 | Over 58,000 | 628 | Invalid: 48,842 requests were never sent |
| 2 | Calm after it, 40 s | 119 | 12,190 | 9 | The worst was the busiest cluster, which had 53 in the next run. The cause was not found |
| 2 | Power loss, 55 s | 128 | 557 | 14 | |
| 3: 0.1.0 | Calm, three runs | 256, 203, 196 | 22,282, 9,830, 25,166 | 23, 11, 9 | |
| 3: **d36d5d8** | Calm, three runs | 108, 89, 90 | 3,621, 391, 379 | 4, 8, 3 | |
| 3 | Calm, with `--mix` | 150 | 864 | 3 | |
| 3 | Upgrade over 120 s; 180 s in all | 228 | 44,564 | 580 | Elections include the transfers before each restart |
| 3 | Power loss, three runs of 55 s | 95, 139, 151 | 389, 573, 1,442 | 5, 20, 46 | Of these elections, 5, 4 and 26 were in clusters without a node on that machine |

Alone on their machines, the eight busiest clusters had 88, 22, 35, 30, 24, 34, 31 and 25; then 56, 40, 48, 37, 17, 26, 18 and 10; then 30, 29, 36, 30, 30, 31, 17 and 14. Eight clusters of about 200 tx/s had 15 to 59.

The calm runs had 15 elections in ten cluster-hours, which is 0.25 per cluster and ten minutes. Their causes were not examined.

## What the runs found

| Finding | Change |
|---|---|
| Messages and syncs of small batches saturated the machines | [Pacing](135-pacing-on-a-crowded-host.md) |
| All five replicas of the busiest cluster spun in a flush, soon after the finalize step. Raft stayed healthy, and no request was answered | A reused table had a writeback piece of 0 bytes. Commit 45ac0e9 had corrected that minutes after the build |
| Clusters above 7,000 tx/s fell behind beside 37 others | The placement assumed that cost grows with the 0.6th power of the rate. It is a constant plus a linear term, and busy clusters now also get idle cores |
| Finalizing 300 clusters at once coincided with a median p99 of 1,016 for 5 s | `fleet finalize` takes four at a time. The p99 then stayed at or below 100, and the command took 19 s |
| `fleet status` reported 21 to 43 clusters as unavailable, and more as degraded, while they served. Its 1,500 handshakes took 3.6 s of CPU time on a busy 4-core machine, within timeouts of 2 s | It starts four clusters per core at a time. Three runs then reported 300 healthy, but on a 6-core machine, so the change was not timed alone |
| An upgrade over 50 s overloaded a fleet that 0.1.0 already saturated. In the model, handshakes took 6% of a machine, and starts about 3% | None. The procedure spreads it over two minutes |

## What remains

A node at 100 tx/s still takes 0.06 cores, or 600 µs per transaction, and 30 such nodes are half of a machine's load. Nearly all of that is wake-ups and system calls of separate processes with separate connections.
The next design would serve all of a host's clusters from one process, with one connection per pair of hosts and one shared sync. It would give up the isolation between clusters, and was not built.

The machines' power loss drops unsynced writes and closes no connection, but the kernel is back within about a second and then refuses connections. A machine that stays silent was not tried in the fleet.
The fleet ran without archives, with 20 keys per terminal, and for at most three minutes at a time.
