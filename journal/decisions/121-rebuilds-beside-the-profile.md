# Rebuilds beside the profile

This continues journal/92. Every run was on a shared host, once. **The target of 200 MB/s at a p99 of 20 ms is still missed on one disk.**

## What a rebuild copies

A rebuild took the oldest base, up to 40 deltas, and the records of those deltas. After a bulk load each delta and its records have up to 64 MiB, which explains 3 to 5 GiB for 1 GB of state.
With an archive, a node that keeps none of its chunks now skips every archived record through the source's durable checkpoint. The voters confirm the deltas whose roots it can no longer compare.
Copying the newest base was rejected: the node would lack manifests that its peers have.

## Restarts

| Cause of a new copy | Change |
|---|---|
| The source's pin ended with its process | A lease is a file that the next start restores and removes. Only a request writes it again, so it cannot outlive its receiver on a node that keeps restarting |
| A restarted receiver released its leases before it resumed | It releases them once it is ready |
| The receiver waited 1.3 s for a source from which it had 500 MB of a base, and not at all for one from which it had only deltas | It counts the deltas, assumes 64 MiB/s, and waits at least 3 s |
| Each retry verified every staged file again | Once per process and source |

## Speed

`bench --local --profile production --start loaded --tls=false --fault follower-wipe`, at 30,000 tx/s:

| Build | Live state, GB | Copied, GB | Result | p99 meanwhile, ms |
|---|---|---|---|---|
| Skipping archived records; deltas only | 0.6 | 1.55 | 83 MB/s | 101 |
| With reads of 1 MiB, and downloads beside verifications | 1.06 | Over 2.5 | 175 MB/s while files were copied, then 7.5 s for the hashes. About 105 MB/s at the end of the window | 1,090-2,850 per 10 s, after 33 |

In the first run, each group of eight deltas arrived in 1 s and then waited for 2.3 s. A voter needed only 0.1 s of CPU time for each. I attribute the rest to three passes in reads of 64 KiB on a busy disk.
The reads now have 256 KiB, since larger requests showed in other runs' commit waits.

In the second run the device moved 960 MB/s over the whole window. A copied byte passes the one disk about five times: at the source, twice at the receiver, and at two voters.
So 200 MB/s needs 1,000 of the disk's 1,200 MB/s, beside about 650 for the profile. The fixed minimum of 256 MiB/s therefore cost the terminals seconds.

The source and the voters now take their rate from the latency of small commits, with a minimum of 64 MiB/s. The receiver hashes at three times the rate that it was given.
One run of that build copied at 78 to 136 MiB/s with a p99 of 225 to 676 ms, but it is no evidence: two changes that were merged meanwhile made the write of a reused table loop for ever.
After that fix, three nodes at 3,000 tx/s on a RAM disk and busy cores rebuilt 1,021 MB at 124 MB/s, with a p99 of 20 ms against 31 for the whole run.

Not built: hashing each key range while later tables arrive. It would remove the serial hash, a third of the time, but the hash's boundaries need every table.

## A killed node

On the saturated disk, a killed leader was current after a median of 1.65 s. Opening its files took 0.35 to 1.07 s of that. The rest is the replay, and the missed log at the pace of journal/46.
Without a cache limit the median was 1.03 s. I changed none of these.
