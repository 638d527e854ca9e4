# The bound on the archive's lag

This continues journal/58. Every run was on a shared host, once.

## Problem

The lag reached 49 s after a bulk load, and 34 s under power losses (journal/113). Reading the code gave five causes.

| Cause | Change |
|---|---|
| One task verified, sent and read back one chunk at a time, under one limit of 128 MiB/s: 43 MiB/s of ledger at most | Uploads and attestations are separate tasks. Up to four uploads overlap, and the default limit is 512 MiB/s |
| A successor had to attest its own backlog before it uploaded | It starts at the end of the archive |
| A restarted first member took the role back when it connected, although it was not current | The successor continues until it sees another member's object |
| Nothing limited a bulk writer | A window of unarchived bytes |
| Each step waited for a poll of 1 s | 200 ms while records are waiting |

The 83 s that one node reported were probably its own delay: a node behind the archive could not confirm the archive's end. It now discards its samples then.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Order of concurrent uploads | Each withholds its last byte until its predecessor exists | Any order: every reader and the inspector would have to accept gaps |
| Backpressure | The backlog may be 32 MiB plus what was archived in the last 3.5 s, so by Little's law the lag stays near 3.5 s | Pausing at a lag of 3 s: a writer that is six times as fast as the archive has by then queued 18 s of work. Stopping bulk writes: after an outage they would wait for minutes |
| Takeover | By the time since the archive last advanced | By the lag: under backpressure it is always high, and all five members would share one link. A heartbeat object: more requests, and a stale one delays the takeover |

## Measured

`bench --local` now samples every node's status, and reports the peak. The changes were not timed alone.

| Run, five nodes and a directory archive | Peak lag, s |
|---|---|
| 16 writers of 1 MiB, 78 a second | 3.4 |
| 20 streams, 203,000 lines a second, with the leader killed every 3 s | 2.2 |
| A load of 4 million keys, then `--rate 0` at 72,000 tx/s with `--fault uploader-kill` | 5.1 |
| The production profile with 3 million JSON keys, load included, saturated | 5.0 |
| The profile with 4 million keys and leader kills, with a saturated disk | 8.5 |
| The profile with 7 million keys and a rebuild, with a saturated disk, after the change below | 5.8 |

In the run with 8.5 s, a WAL sync took 3.7 ms. All uploads to a directory then shared one write of 128 KiB at a time, which by that latency is 35 MB/s against a need of 25.
Each upload now has its own 256 KiB, and a second waiting chunk ends the pacing. The run with 5.8 s had 512 KiB.

The model in `backlog_test.go` has a writer of 1 GiB/s:

| Archive, MiB/s | Terminals, MiB/s | Peak lag, s | Bulk writes, MiB/s |
|---|---|---|---|
| 10 | 0 | 9.2 | 10 |
| 40 | 15 | 6.2 | 26 |
| 320 | 60 | 3.6 | 261 |

## Wrong guesses

- The first window counted a slow upload as throughput of the moment at which it ended. At 10 MiB/s the model's lag was then 17 s.
- I expected `transfer_per_second` or the processor to limit an upload. On a busy disk it was the count of synchronous writes.

## Not measured

Power losses on separate machines, and S3 under a bulk load.
