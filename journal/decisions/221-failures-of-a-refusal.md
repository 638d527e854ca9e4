# Listing the failures of a refusal

## Problem

A refusal named only its first failed condition. A model reviewer's discharge of 16 transactions with 50 mismatches took 66 attempts.

## Options

| Option | Verdict |
|---|---|
| The leader sends the values | Rejected by reasoning. It holds no stored value at evaluation, the values would have to be in the request table for a retry, and 1% of handoffs would load the leader |
| The entry node reads the current values | Rejected by reasoning. The condition may hold again by then, and each retry would show something else |
| **The refusal carries a version, and the entry node reads at it** | Chosen. It fits into the 32 bytes of an outcome |

The obvious version is the leader's last one, but the entry node applies that only after the refusal arrives. For conditions on keys the leader therefore names the last version that it has evicted
from its speculative layer, or a later write of one of those keys. The two choices were not timed against each other.

A refusal by a condition does not list violated rules. That would need a scan for each stale handoff, and so an ordered index of the memtables on every follower.

## Measurements

`go run ./experiments/holds` against `ledgerkv dev --nodes 3`, beside 8,000 tx/s on a shared, busy host. Medians of single runs; a committed put took 0.55 to 0.62 ms.

| Refusal | A scan per prefix | One scan per segment |
|---|---|---|
| One value | 0.72 ms | 0.60 to 0.72 ms |
| One rule | 2.0 ms | 1.1 to 1.9 ms |
| 999 conditions, of which 50 fail | 64 ms | 45 to 58 ms |
| 1,000 writes with 50 holds, among 100,000 holds | 129 ms, without the load | 14 ms |
| The same among 2,000,000 holds, of which the leader takes about 500 ms | 2.6 s, and only 17 listed | 500 ms |

Each scan at an earlier version first indexes the ledger since then, which grew with every prefix that was listed. In the production profile, listing failures was at most 0.25% of the CPU profile of the leader, which is also an entry node.
