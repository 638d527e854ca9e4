# 493. Only a local delay is evidence against a node

## Problem

[490](490-a-slow-node-by-its-result.md) compared the whole time of a node's small writes with that of its peers, whatever the cause. Within half an hour, a model tester made healthy nodes refuse writes in three ways:
with costly requests, with a longer route, and with a peer that answered only repetitions. A node behind a saturated link also shed terminals that then needed the same link.
Most of a write's time passes outside its entry node, and would follow the writer to any other. [slow-nodes.md](../../docs/internals/slow-nodes.md) has the rules.

## Options

The rejected options were judged by reading, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| The evidence | Two delays that are measured in the node: its stalls, and a leader's time per read | Subtracting each foreign cause needs a list that is never complete. A median fails if most of a node's requests are costly. Undoing 490 brings back waits of 165 s |
| A follower's lookups | No evidence | They are long only while the leader's reads are as slow ([491](491-each-key-is-read-once.md)), so no move would help |
| Stalls from the node's own load | No evidence above 60% of its processors. A process that is stopped for half of the time cannot reach that | A comparison with its earlier usage misses a load that rises slowly |
| Who sheds | Only a node whose stalls alone exceed the limits | A leader's slow reads end with its transfer, and the stalls that delay all nodes alike are not avoided by a move |
| The followers of a late leader | Each says in its answer whether its loop was late for a tenth of the sample | Their `FlagDelayed` ignores delays below the commit latency. On a busy host they so looked punctual, and a leader without a fault transferred. To change that flag would also change starvation and succession |
| The duration | Five more slow samples than others, and an excess of 10 ms | Three samples, or one in three over a longer time, and 3 ms, are within the noise of a busy host |
| The stalls of a lightly loaded node | A round every 20 ms while its writes take long | Its other timers can be further apart than a stall is long. A permanent timer would cost an idle fleet |

## Measurements

The tester's three cases failed before, and passed five of five runs after, as did `slow_follower_keeps_its_terminals` and `leader_with_slow_reads_starves_its_terminals`. The load average of the 32 vCPU machine was above 100.

**The figures of 490 at 30,000 handoffs a second were not confirmed.** On that machine the calm p99 was 0.6 to 1.1 s. A follower with stops of 50 ms was no slower than its peers, and was not judged slow. A leader with stops of 5 ms transferred.
At 5,000 a second, the detector of starvation moved that follower's terminals first, in one run of each build.
At 20,000 a second, with a calm p99 of 12 ms, that follower shed after 12 s, which **misses the target of 10 s**. In two more runs at 30,000 on the overloaded machine, with stops of 50 and 200 ms, it did not shed.
With the followers' answers, a leader with stops of 5 ms transferred after 5 s at 22,000 a second. One run without a fault had no transfer, but the machine was less busy than when the false one occurred.

## Cost

A verdict takes about 6 s instead of 4 s. A follower that is slow for any other cause, such as a narrow link that its clients do not share, keeps its writers as in release 0.3.0.
So does one whose stalls add less than 10 ms. The target of 490 for a tenth of a link is therefore not met.
On a host whose cores are shared, a node cannot see that its own load exhausts them. Only the comparison with its peers, whose latency includes their stalls, protects it.
A leader reads its loop's time twice for each small prefetch without findings.
