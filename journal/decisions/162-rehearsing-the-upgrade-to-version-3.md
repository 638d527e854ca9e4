# Rehearsing the upgrade to cluster version 3

## Problem

Request identity, record times and held versions all change at one upgrade record. Each had its own upgrade test, and `bench --fault rolling-upgrade` neither kills a node nor goes back.

## Method

A throwaway script ran five nodes of 0.2.0 with TLS, an archive, chunks of 2 MiB and a snapshot every 5,000 versions, for 75 s. The load came from three `bench` processes of release 0.2.0:
1,500 handoffs and 200 reads a second, 500 streamed handoffs, and 300 additions. Four more clients sent each addition twice with a chosen request ID, to random nodes, and checked both sums.

All nodes were upgraded, went back, and were upgraded again, in random order; two of five restarts used SIGKILL. The leader was killed after each restart, 20 to 80 ms after the start of `upgrade finalize`, and about every two seconds afterwards.

## Results

Three runs used a build with all three changes. They had 20 to 27 leader kills, and passed every check:

- the answers and the final state of each `bench`, and every sum;
- `audit compare` of the five ledgers, `audit verify` of a node and of the archive, and the Python verifier;
- a restore of the earlier backup by 0.2.0, and of a later one by this build.

No node had an alarm at the end. Three runs of `bench --local --rate 5000 --terminals 500 --keys 100000 --duration 30s` passed their checks too, with no unknown outcome:
`--fault leader-kill` with each driver, and `--fault rolling-upgrade`. Other tests shared the machine, so none of these runs measures latency.

The one failure came from a fault case, on an earlier build: [0.2.0 could not restore a continued backup location](160-refusing-old-releases.md#backups). The rehearsal of that build passed, because its backup ended many chunks before the upgrade record.

Not covered: outboxes, membership changes, pauses and link cuts during the upgrade. The simulator and the outbox tests have those apart.
