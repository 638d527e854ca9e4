# 94. What was written twice, and the size of an idle node

## Duplicates

| Item | Decision |
|---|---|
| Three `Throttle` types | One, in `pacing`. The packages keep aliases |
| Doubling delays | `timing.ComputeBackoff`. Jitter and the rule for a reset stay with each caller, because they differ |
| Three launchers that opened a log | `child.StartWithLog` |
| The store's own directory names | Those of `datadir` |
| Snapshot transfer in `catchup` and `backup` | Both stay. One streams from peers into a store; the other pages through the public API of 0.1.0, behind load balancers, into a bucket. They share the verification of tables |
| The history models of `bench` and `chaos` | Both stay. One replays millions of transactions in version order; the other gives Porcupine real-time intervals and unknown outcomes. A chaos run uses both, as independent checks |
| The order of apply and flush in `replica` and `backup` | Both stay. It is five calls, between which the replica must persist its cluster version and change stages |
| The status and member types of `client` | They stay, so that the public package exposes no internal type |

`node.Node` had 83 methods. The supervisor, the two backends of `service`, the members and the security state now have their own types, which leaves it 41.
The members and the security state do not refer to the node. The other three embed it, so their split names the owner of each method and hides no field.

## The binary

`html/template` calls methods by name, so the linker kept every exported method of every dependency. Writing the report with `fmt` reduced the
binary from 56.9 to 45.2 MB. A lint rule refuses both template packages.

## An idle node

Shared host, one run each. A new node is one of five from `ledgerkv dev`, from 20 to 50 s after its start. The others are from
`ledgerkv fleet bench --clusters 3 --rate 600 --terminals 90 --duration 10s --idle 30s`, on a later build.

| Node | Highest resident size, MB | Highest private size, MB | Highest CPU, % of a core |
|---|---|---|---|
| New, cgo, with the template | 39.1 | 9.2 | 0.5 |
| New, cgo | 34.7 | 9.0 | 0.6 |
| New, without cgo | 32.9 | 9.2 | 0.5 |
| After load, cgo | 41.0 | 11.7 | 0.4 |
| After load, without cgo | 39.2 | 11.7 | 0.4 |

After load, a cgo build misses the target of 40 MB by 1 MB. The release archives have no cgo. About 29 MB are pages of the executable and of the C library,
which all nodes of a host share, and the heap profile has no item above 1 MB. Unmapping those pages when idle would lower the figure and free nothing, so it was not done.
A separate binary for the test tools was not tried.
