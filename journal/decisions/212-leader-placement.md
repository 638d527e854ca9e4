# Placing the leader

## Problem

After the terminals' site restarted, the leader stayed in another site until an operator moved it. At a round trip of 40 ms, the p99 wait stayed at 644 ms instead of 156.

## Options

| Option | Why not, or why |
|---|---|
| A configured preferred site alone | It is wrong whenever the terminals move, and needs a setting. It remains as `leader_priority` |
| Trying each site and comparing the measured latency | Each trial is an election, and the load changes meanwhile. Not built |
| Computing each voter's mean wait from the round trips and the writes of each entry node | It needs no setting and no trial. Chosen |

The model is the round trip from the entry node to the leader, plus that from the leader to its majority. The leader does not know where a terminal is, only which node it uses.

## Thresholds

With terminals in all sites of 2, 2 and 1, the single node is 11% worse than the others. After the loss of a site, the worst remaining leader is 20% worse than the best.
The target allows one election for such a loss, so the threshold is 25%. With all terminals in one site the gain is 50%.

The candidate is judged by its current round trips and the leader by its minimum ones. Minimums alone lag an increase by up to 10 s, and on different links by different times, which could move the leadership for nothing.
Current ones alone include the leader's own queues, so the leadership would leave every site that it loads.

Links between followers carry no traffic, so they had only the sample of their handshake. A follower now sends each other one byte a second, but only while the log grows, which leaves an idle fleet as it was.

Every node counts how often each other has lost the leadership, whatever the cause. That one rule limits flapping from a flaky link, a slow disk, a crash loop and clients that alternate.
