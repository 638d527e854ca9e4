# Serving before the old chunks, and a cheaper rebuild

This reverses one decision of journal/47. Every run was on a shared host, once.

## Deferred chunks

Without an archive, a wiped node copied the whole ledger, which grows by 1 TB a day, before it voted.

| Option | Result |
|---|---|
| Leave a run of missing files, for the existing repair | Rejected. It copies oldest first, when no later chunk can authenticate the copy. Reads would fail meanwhile, and count as damage |
| **Start the ledger as if it were pruned, with the peers as its archive, and prepend chunks** | Chosen. Reads, the scrub and admission already handle a pruned start, and the next local chunk authenticates each copy |
| Also defer what a lagging archive lacks | Not built. The archiver takes everything before the first local chunk for archived |

Journal/47 feared that a rolling replacement would lose the chunks. A node therefore defers them only if a majority of the members has them
at that moment, so any minority of later disk losses leaves a copy. A learner never defers. What remains is an operator who removes
the other members during the copy, against the node's alarm.

The marker is not updated per chunk. `Open` starts at the oldest file, so one rename commits each step.

The ordinary random schedules never reached the new state: they have about 126 records, and a base needs 40 flushes. `TestRandomRebuilds` flushes
at every entry. In 300 seeds, 197 deferred chunks and none failed.

## Rebuild speed

On one disk, each byte of the base was read or written about nine times, some from the page cache: by the source twice, by the receiver three
times, and by four voters. Now the source sends without verifying, the receiver's hash counts as the source's vote, and two other voters hash.
That leaves six, and by estimate four of them reach the disk when a third is cached. At 200 MB/s that is 800 MB/s of a disk that has 1,200, beside the profile's own traffic.
With a disk per node, none carries more than three.

`bench --local --profile production --fault follower-wipe --start loaded`. The runs at 30,000 tx/s saturated the machine, and were invalid or cut short.

| Build | Keys, millions | Cache limit | tx/s | Copied, MB/s | p99 meanwhile, ms |
|---|---|---|---|---|---|
| Fewer readers only | 5 | Yes | 30,000 | About 80; unfinished after 29 s | |
| With nine workers and prefetched frames | 4 | Yes | 30,000 | About 66; unfinished after 28 s | |
| With cheap boundaries for the hash | 4 | Yes | 30,000 | 97 | |
| The same | 3 | No | 30,000 | 196 | 210; 175 for the whole run |
| Paced at the source | 3 | No | 10,000 | 237 | 7.3; 10.4 for the whole run |

With the cache limit, the device moved 600 to 1,000 MB/s before the wipe, directly after the load, and 1,100 to 1,200 while the base was copied. **So 200 MB/s at 20 ms was
seen only at a third of the rate and without the limit.**

| Finding | Change |
|---|---|
| Frames came at 30 MB/s from a cold chunk, one disk read per block of 25 KB | The source prefetches 1 MiB, and evicts each chunk afterwards |
| Hashing a base of 1.1 GB took 11 s. Its boundaries were found by thousands of serial reads, which no longer stayed cached | Sizes come from the top indexes, and the boundaries are found concurrently: 4.1 s |
| Each delta was verified twice, a fifth of the receiver's CPU time | Once |
| The receiver used 1.1 cores. Wrong guess: that it had one processor. Its four workers waited for the disk and for the voters | Nine workers |

Bulk reads of tables use `RWF_DONTCACHE`. Reading a file of 16 MiB with 4 MiB cached left exactly those 4 MiB. `O_DIRECT` would read the cached
part again, and evicting afterwards would also drop the pages that lookups use.

## A store of release 0.1.0

    ledgerkv bench --local --nodes 3 --old-binary OLD --fault rolling-upgrade --dataset d --keys 8000000 \
      --distribution uniform --rate 15000 --terminals 2000 --warmup 1s --duration 22s --fault-interval 3s

Release 0.1.0 loaded the keys. Each node then opened its store in 46 to 81 ms, converted it at the finalize step, and restarted again. The stores ended at
2.3 to 2.5 GiB. The p99 was 5.8 ms, the longest wait 20 ms, and the slowest restart 679 ms. Every check passed.

## Limits

- A rebuild copies the oldest base with its superseded rows, up to 40 deltas and their records. Between machines, that was about 5 GiB for 1.15 GB of live state.
- The source's pinned base, its scrub and its snapshot upload can each retain a different set of tables. In that run they filled a volume of 7.8 GB.
