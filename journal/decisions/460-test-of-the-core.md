# Core: summary

This is a model tester's report. Each find has a case and a file in [bugs/](../bugs/), which says whether it is fixed. The tester's load scripts are not kept.

No run lost, repeated or reordered a confirmed write, and no read was stale. All six finds concern standbys.

## Finds
| Class | Trigger | Case |
|---|---|---|
| cluster stall | one crash during a promotion | crash_in_promotion_leaves_store_unopenable |
| cluster stall | one damaged byte, then a planned switch | planned_switch_promotes_damaged_standby |
| wrong answer | a slow clock and a lost cluster | standby_with_slow_clock_understates_lag |
| stall | a long outage of the archive | full_standby_never_prunes |
| stall | one paused member | paused_member_stops_standby |
| promise | one damaged byte | standby_hides_damaged_chunk |

Each script failed in all of its runs, at least three, and each control passed. Three share a cause: a standby has none of the members' scrub, repair, alarms or handling of a full disk.

## What held
15 runs of its checker covered 963,803 requests and 769 faults on 1, 2, 3 and 5 nodes, one of them with TLS. The checker compares conditions, a rule, sums, failure lists, request IDs, streams, reads, scans,
statuses, histories, reads by ID, watches and expiry with the exported ledger. Six of the runs also checked reads by time.

- **Commit offers.** A build whose read queries ignore offers gave 111 stale reads and 3 wrong statuses in 20 s, so the checker catches it. The fault delays the acknowledgements of one distant voter, and the syncs of the others.
  The unchanged build had none in 120 s on 2+2+1 sites, and in 240 s on three sites, with elections in between.
- **Torn and reordered sectors.** A block device with a volatile cache kept a random subset of the unflushed sectors of 512 or 4,096 bytes, in over 450 cuts; some cuts met an empty cache. They hit one node or all, standbys, recoveries and rebuilds,
  with and without the sync marker, on ext4 (also `data=writeback`) and btrfs. Single nodes recovered without a peer.
- **Everything together.** A rule, retention of one second, streams, watches and a standby ran on stores of about 400 and 300 MB of incompressible values, under a budget of 768 MiB with an evicted page cache. One run had an archive, and one five nodes in three sites.
- **Out of memory.** The kernel killed nodes under load in a shrinking cgroup, eight times in one run.
- **Full disks** on one node or all, half of them with a power loss while full.
- **Planned switches.** Four under load and faults kept every outcome and failure list. Of 21 more with a power loss during the switch, 19 passed and 2 gave the first find.
- **Crash points.** 48 of a promotion, 26 of a standby's replay across a promotion, 16 of its copy of a base, and 15 of an emptied member's catch-up. Only the window of the first find failed.

Reports that were no finds: a standby's snapshot manifests differ from the members' (they contain a log index, and a standby numbers its own). Seven histories were reported before I let the checker accept a complete page with `has_more`, which the manual allows
while the deletion index is rebuilt; the two that I could read in full were of that kind. One run on XFS is void, because the kernel could not replay its own log after a torn write.

The machine was overloaded throughout. I ran no full rate, no change of members, no principals and no clock fault under the checker, and it does not check how early or late a key expires.

## Leads
- A power loss on ext4 with `data=writeback` once logged "moved damaged records out of the ledger" for an unsynced chunk tail (internal/storage/chunkstore/unwritten_tail.go expects zeros). It is a false report of damage.
- A standby never polls `GetDamage` or `GetWriteFailure` of its store, as internal/server/node/maintainer.go does, so damage that a compaction finds may go unreported. From reading.
- A standby never leaves a member that is slow but answers (internal/replication/standby/follower.go, `runRound`). From reading.
- A node that crashes after it has accepted a promotion restarts without a sync marker (internal/server/node/standby.go, `runStandby`). With another standby node down, that may need an operator. From reading.
- Between 5% and 30% of the refusals had `failures_complete` false. The workload has long streams and timeouts of 15 ms; I did not separate the causes.
- Not tried: torn sectors during changes of members, an upgrade or `--accept-loss`, or under the configuration directory.
