# Seeds and promises after the speed work

All checks here ran on commit 098cfe0.

## The simulator: 14 of 100,000 seeds fail

Seeds 1 to 20,000 of `TestRandomMembershipChanges` pass. Of seeds 1 to 100,000 of `TestRandomSchedules`, 14 fail after the faults have healed. **None is fixed, and the simulator is unchanged.**
Thirteen are timeouts, which end a run before its final comparison of the answers.

| Seeds | Failure | Finding |
|---|---|---|
| 18138, 19058, 29312, 38949, 47265, 47910, 58443, 58467, 63368, 63409 | The cluster does not converge within 10 s | Every node has committed a write. In nine seeds a node of the idle cluster then reports that it is starved of CPU time, so it is not ready. The detector takes late timers at a low CPU usage for starvation, which is a fault of the product |
| 3589, 4401, 44287 | All nodes wait for an operator | A WAL was corrupted, the next start did not find it, and a start after a power loss did. The schedule had counted that node as healthy meanwhile, and so damaged a majority of the disks. Stopping is then correct |
| 73626 | A follower lacks the leader's last delta | The files were compared 16 ms after the leader had committed an entry without records, and before the followers knew of that commit |

As an experiment, healing also made the timers punctual, and the cluster settled for 60 ms instead of 20. The ten seeds of the first row and 73626 then passed every check.

What remains to do:

- Make starvation depend on waiting work, so that an idle node with late timers stays ready. Then time the throttle faults again.
- Find damage in the WAL segments that a restart skips, before a reboot needs them. Until then, the schedule should count such a node as damaged.
- Require equal applied indexes before the files are compared.

## The promise check

Five servers, a generator, and a recorder with SeaweedFS ran on separate 8-core machines, with TLS and `--local-retention 0`. `bench` offered 30,000 tx/s for 150 s with `--keys 1000000 --event-keys 1000000`, beside `experiments/promisecheck`.
The faults were a power loss of one node, one of two nodes, two of all five, and a partition. They caused 11 elections, and the longest commit gap was 2.1 s.

`bench` committed 4,455,757 handoffs and passed its checks. None of the checker's 38 rules was violated, over 135,259 acknowledged writes; one rule limits the archive's lag to 10 s.
The state fitted the caches, and the run had no clock jump, mixed versions, heavy neighbour, backup or recovery. So it does not replace the scenarios of [113](113-promise-check-at-full-rate.md).

Six runs of `ledgerkv chaos --tls --archive`, with seeds 51 to 53 and 61 to 63, passed.

## A changed test

`TestS3ArchiveThatHangs` failed once under load, when a read of a pruned record returned 200 although the archive's server had been sent SIGSTOP. Its node had caught up from peers during the setup.
**Wrong guess:** that a catch-up alone fills the cache of archived records. A forced one still gave 503. Either the cache was filled in another way, or the signal took effect late. The test now restarts the node after the signal, which excludes both.
A second model read the change, judged it as strict, and found no path to a wrong or empty page. It did not identify the cause either.

## Heavy inputs

Seven runs of `ledgerkv bench --local --rate 30000 --keys 100000 --duration 15s` had no election or exit, and passed their checks. The highest resident memory was 1,107 MiB.

| `--neighbour` | Order | Terminals' p99, ms |
|---|---|---|
| `condition-stream` and `wide-conditions` | 1, 6, 7 | 11, 190, 153 |
| `wide-transactions` and `maximal-transactions` | 2 | 104 |
| `history=10500`, with 20,000 descriptors | 3 | 7,274, with a commit gap of 1,232 |
| `large-record-history=2000` | 4 | 428 |
| `stalled-scans` | 5 | 119 |

The waits were not profiled. The spread of the first row suggests that the host became busy, but its steal time was not recorded.
