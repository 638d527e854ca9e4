# The storage engine

## Problem

With 2.6 GB of state, release 0.1.0 had a calm p99 of 32 to 5,300 ms. Its five nodes wrote 310 to 705 MB/s for 9.3 MB/s of new data, in bursts. The scale model of journal/30
gave 3,998 bytes of compaction per handoff at 200 GB. A compaction of Pebble can outlast the time between two kills of a node, and is then lost.

## Options

| Design | Outcome |
|---|---|
| Pebble's levels | Kept for cluster version 1, and as the variant `pebble-levels` |
| Tiers that a cursor sweeps in small steps, on Pebble's sstables | Chosen. Its tables were later replaced too (journal/81) |
| Values outside the tables | Not built. With 128-byte values a lookup would read the disk twice, and the leader's reads are the scarcer resource |

Pebble has no way to select such a policy, so the engine owns the layout and the manifest. The store above it already had a log and a memtable.

## The scale model

`go test ./internal/storage/store -run - -bench ScaleModel -benchtime 1x`, with `-model-runs-per-tier` and `-model-bottom-ratio`. It is a 1:128 model of 200 GB, without deletes, and still had sstables without fingerprints.
The host was overloaded, so only the counts are reliable. A delta cost 341 bytes per handoff in each run. Pebble's run did not finish in the time available; its row is from journal/30.

| Runs per tier; bottom ratio | Compaction, bytes per handoff | Disk over live state | Runs | Blocks per get | Get, µs | Short scan, µs |
|---|---|---|---|---|---|---|
| Pebble | 3,998 | 1.2 | | | | |
| 32; 1.5 | 1,171 | 1.25 | 93 | 1.05 | 29 | 558 |
| 32; 1, chosen | 1,002 | 1.31 | 95 | 1.07 | 23 | 590 |
| 64; 1.5 | 1,151 | 1.34 | 120 | | 37 | 601 |
| 96; 1.5 | 904 | 1.32 | 187 | 1.11 | 35 | 984 |

I expected 64 runs to save a tier, and they did not. 96 save 10% of the writes, and double the filters that a lookup probes.

## The production profile

`bench --local --profile production --keys 10000000 --duration 18s` on an isolated machine, one run each, both within a minute of the load. The hypervisor withheld more CPU time from Pebble's run.

| Engine | Committed/s | p50, ms | p99, ms | Compaction, bytes per handoff | Device reads, bytes per handoff | Disk reads per handoff |
|---|---|---|---|---|---|---|
| `pebble-levels` | 26,204 | 2,359 | 5,833 | 1,524 | 6,483 | 1.82 |
| Tiered sweeps with paged tables | 29,535 | 19 | 252 | 968 | 4,174 | 1.11 |

The price is space. Directly after that load the tiered store took 3.7 GB and Pebble's 1.9, for 1.5 GB of live state.
