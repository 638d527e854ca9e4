# The fleet on separate machines

## Problem

300 clusters had run [only on one disk](34-fleet.md), with a batch interval of 250 ms. Users spread them over machines, at default settings and with TLS.

## The harness

| Question | Options | Choice |
|---|---|---|
| Who starts the nodes? | A coordinator with an agent on each host; independent commands | Independent commands. They share a plan and a start time, and no host accepts commands from another |
| Who orders an upgrade? | A schedule; each node's own supervisor | The supervisor. Node n restarts once node n-1 reports the new build and the cluster is healthy, so a slow cluster never has two nodes down |
| How are files compared with answers? | Download each ledger to its generator; compare checksums | Checksums. A generator sums a hash of each acknowledged transaction, and each host does the same from its own files, so no ledger crosses the network |
| Which hosts share a cluster? | Any five; fixed groups of five | Groups. A host then has four peers, and one group is a model of the fleet. `--mix` gives the other placement, which was not measured |
