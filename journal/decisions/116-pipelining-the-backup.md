# 116. Pipelining the backup, and the wake-ups of an idle node

## The problem

Between machines with a 3 ms round trip, `backup --rate 200MiB` copied records at 10 to 17 MB/s and tables at 25 to 45 MB/s. A busy ledger grows by 12 to 16 MB/s.
One goroutine requested 1 MiB, waited for the limiter in steps of 64 KiB, verified, compressed, stored and read back. With so small a burst, the limiter's wait was added to all the rest.

## Options

The rejected options were judged by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| A page of records ends by size, so the next request depends on it | Concurrent ranges of versions, each about eight pages long by the last range's record size. The rest of a range's last page is discarded: 3% of the records here | One reader ahead of the verifier still pays a round trip per page. Release 0.1.0 refuses a new query parameter |
| Order of chunks | Concurrent compression. A chunk is created after its predecessor was read back | Unordered writes leave a gap after a crash, at which a restore fails. One background writer serializes the compression |
| Tables | Four files at a time, whose pages share the request slots | Concurrent files alone do not help one large file |
| Release 0.1.0 behind a round-robin proxy | Retries, and the 256 pages after a failure, are serial | Sixteen concurrent attempts reach nodes at random, and miss one of five for 3% of the pages |
| Concurrency | One request per 16 MiB/s of `--rate`, at most eight | With a fixed number, a low rate would start with a large burst, and requests on a slow link would time out |

## Measurements

Shared host with 32 cores, at a load average of about 50. Three idle local nodes without TLS, and all files in memory. A TCP proxy added 1.5 ms each way, and held at most 512 KiB per connection.
The cluster had 573 MB of snapshot files and 736 MB of records, from `bench --dataset c --keys 1000000 --value-size 256 --rate 4900 --duration 120s`. The runs of both builds were interleaved.
The rate of tables includes the start of the command. That of records is between the first and the last sealed chunk. The changes were not measured separately.

| Build and `--rate` | Tables, MB/s | Records, MB/s | Whole run, s | CPU, s | Peak resident, MiB |
|---|---|---|---|---|---|
| Serial, 200 MiB | 33, 32, 31 | 32, 31, 31 | 44.0, 45.4, 45.3 | 27 to 28 | 434 |
| Pipelined, 200 MiB (210 MB) | 173, 168, 175 | 193, 185, 190 | 14.7, 11.6, 14.7 | 19 to 20 | 877 |
| Pipelined, 64 MiB (67 MB) | 64 | 68 | 23.6 | 21 | 735 |

Between the last table and the first chunk, 4 to 7 s remain. The voters sign at 64 MiB/s, and then the command hashes the stored rows.
Copying records meanwhile was not tried, because a failed snapshot replaces the plan that the records are checked against.

## An idle node

A follower's system calls showed no busy timer: about 14 wake-ups a second, which is 0.25 ms of CPU for each, whatever its work. They were the heartbeats, their acknowledgements in the
transport, the reactor's watchdog after each heartbeat, and polls of 0.5 to 2 s with unrelated phases: store damage and `force-rejoin`, the deletion index, scan expiry, the scrub's position and clock alarms.
These polls, and that for a recovering node's principals, now wake at multiples of their period since the process started, so they coincide. No period changed.

Three clusters of `ledgerkv dev` ran side by side on the same host. The figures are sums over five nodes, in three windows of 10 s. The clock alarms were aligned afterwards.

| Build | CPU, ms/s | Busiest node, % of a core | Largest node, MB resident |
|---|---|---|---|
| 0.1.0 | 21.1, 17.4, 21.2 | 0.62 | 39.2 |
| Before | 21.5, 20.4, 21.7 | 0.60 | 36.3 |
| Aligned polls | 17.2, 16.2, 19.5 | 0.52 | 36.7 |

The acknowledgements and the watchdog stay as they are, since failure detection and latency depend on them.
