# 482. Test: confirmed rejoins, exclusions and slow nodes

This is the report of a model tester that wrote none of the changes. The earlier build is commit 135d891a.

The machine's load average was 50 to 200. No run lost a confirmed write or gave a wrong answer.

## Finds

All three are regressions of decision 490, in which a healthy node reports not ready and refuses writes. Each failed at least twice, and passes with its control and on the earlier build.

| Case | Trigger |
|---|---|
| `transactions_on_large_values_make_healthy_node_unready` | Short transactions that delete large stored values |
| `longer_route_makes_healthy_remote_node_unready` | The round trip to a site rises |
| `repeated_request_on_peer_makes_healthy_node_unready` | A peer's only client repeats a committed request |

## What held

- **Confirmed rejoin, 8 runs.** A confirmed write was only on a holder that died after the recovery queries, and on disks that were wiped, torn, corrupted, without a WAL, or an earlier copy within one boot; three and five nodes. The command refused each time, also after a restart, reboots and a start under 0.3.0. The write was there when the holder returned.
- **Dropping an uncommitted position, 6 runs.** Three survivors resumed after a restart, and after a reboot with two commands. Three upgraded survivors beside one of 0.3.0 resumed. The holder then rejoined. With two upgraded survivors, or through an endpoint of 0.3.0, the command refused. The run with a pending removal of a member adopted no unreachable position, so it tested nothing new.
- **linkcheck, 4 complete runs** of 70 to 150 s, with 102 faults and 146,000 commits: three and five nodes, a preferred site, and one run with two nodes of 0.3.0. All passed. A fifth ended at its first fault, because its probe's timeout of 600 ms was below the delay of a link in the leader's majority.
- A restarted preferred node led again within 4 s in an idle cluster, also beside three nodes of 0.3.0.
- No node shed writers under a closed loop of 1,000 connections on one node, values of 1 MB, an import, or pauses of all nodes in four patterns.
- With a shedding node as the only endpoint, `add`, `import`, `bench` and the Python client had no failure. The counters and key counts equalled the confirmed writes, so no refused write showed. SIGTERM ended a slow leader at once.

## Changed tests

- `lookup_test.go`: as strict as before.
- `simulation.Node.ConfirmDisks`: closer to the server, and no assertion is weaker. The wider guard skips a few more confirmations, in which the statement would now be false. No simulated node whose plan says `joined` gets a confirmation any more.
- `TestExcludedVoterIsElectedIfNoOtherCanBe`: the same assertions. The election now comes at most 75 s into an exclusion of 120 s, and the test never asserts that the exclusion is current, so a longer wait would make it pass without one.

## Leads

- After a reboot of survivors below their position, the first of the two confirmations fails after 10 s with "no disk needs a confirmation", although a second is needed. Seen once.
- Twice, under host load, a leader transferred for "slow writes" while its clients waited no longer than its peers' (sample_stalls.go). Pauses of all nodes did not reproduce it. Once, the leadership moved five times in 6 s for "starved of CPU time". Neither was compared with the earlier build.
- Once, the probes of 600 ms failed for 13.8 s with three nodes: the leader's link to one follower was held, and the other's data stream to it carried 30 kB/s.
- An overload of 600 connections behind a narrow link made that site's only node not ready, which is the known limit of a shared link.
- By reading: a slow node skips `WaitUntilTailIsSigned` at shutdown, and the confirmation does not name the nodes that the operator saw as waiting.
- Not run: a stale confirmation against a restarting node, TLS, the Java and TypeScript clients, exclusions beside 0.2.0, and a leader's slow disk.
