# 108. The CPU time of a handoff, and its floor

All figures in journals 108 to 112 are from a **shared host**: `ledgerkv bench --local --rate 30000 --tls --keys 100000` on 20 of the 32 vCPUs of a virtual
machine, while builds and tests loaded the others and the disk. Runs lasted 2.5 to 6 s after 2 to 6 s of warm-up, and passed their checks. "Before" is main before
the reactor, and not release 0.1.0. Its p50 ranged from 2.4 to 6.2 ms and its p99 from 9 to 31 ms, so only adjacent runs compare. Counts are reliable.

## Prices

These come from profiles of the running cluster, divided by the counts of the same run.

| Operation | µs |
|---|---|
| Waking a thread on an idle vCPU, for the waker | 10 |
| The runtime's sleep of 3 µs before it steals a goroutine, which programs a timer | 19 |
| Sending an answer over loopback, which includes the receiver's TCP input | 16 |
| Receiving a request | 3 |
| A peer message with TLS, both ends | 35 |
| A WAL write and sync | 100 |

## The floor

It assumes one batch of 30 per millisecond. Longer batches raise the p50.

| Per handoff | Count | µs |
|---|---|---|
| Client system calls | 2 | 19 |
| Peer messages: an append, an acknowledgement and a forward per follower and batch | 0.4 | 14 |
| WAL syncs, of three system calls each | 0.17 | 17 |
| Wake-ups that those prices omit: about four per node and batch | 0.7 | 7 |
| SHA-256: two entries, a leaf and an inner node per replica, and three on the leader | 23 | 5 |
| Copies of the record per replica: socket, TLS, frame, and two each for WAL, chunk and delta | 45 | 5 |
| HTTP, JSON and TLS with warm caches (journal 06) | 1 | 8 |
| Prefetch and evaluation (`BenchmarkSequencer`) | 1 | 5 |
| Apply and flush (`BenchmarkHandoff`) | 5 | 26 |
| Total | 4 system calls | 106 |

## Where the time is

µs per handoff, in one profile of 2 s each. The later one precedes the last changes of journal 110. A flush comes every 1.7 s, so its row is not comparable.

| Part | Before | After |
|---|---|---|
| Go's scheduler, the reactor, epoll and wake-ups | 88 | 37 |
| Client system calls | 21 | 21 |
| HTTP, TLS, JSON and the service | 50 | 45 |
| Peer streams | 48 | 36 |
| The loops, evaluation included | 32 | 24 |
| Prefetch | 13 | 12 |
| WAL | 26 | 17 |
| Apply and ledger writes | 32 | 26 |
| Flush | 7 | 16 |
| Collection, page faults and other | 26 | 11 |
| Total | 342 | 244 |

| Per handoff | Before | After |
|---|---|---|
| System calls | 15 to 16 | 6.4 |
| Context switches | 3.5 to 3.7 | 1.6 |
| WAL syncs | 0.24 to 0.28 | 0.12 |
| Allocations | 76 | 44 |
| Allocated KB | 16.6 | 11.1 |

The allocations also reflect concurrent work on the store.

## The target of 150 µs is missed

**Wrong guess:** that the distance between 355 µs at this rate and 120 µs at saturation was wake-ups. About a third was. Most of the rest is the same code running
more slowly. HTTP, TLS and the service cost 45 µs here, 25 µs at saturation without TLS, and under 10 µs in a benchmark. The profile is flat, with its samples on the first access to
each structure. The likely cause is cold caches: each of 4,000 connections is used every 133 ms, and a thread runs for a few hundred microseconds on a vCPU that was idle.
The machine has no hardware counters to confirm that. Nodes that were pinned to two cores each used 178 to 221 µs, which agrees with it.

Reaching 150 µs would need batches of several milliseconds, which the p50 forbids, or an HTTP and TLS path with far less state per connection than the libraries have.
