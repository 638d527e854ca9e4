# 500. One exclusion list for placement, succession and campaigns

## Problem

What a leader knew about its own slowness ended with its term. Its successor shared the cause, or handed the leadership back, and a target that could not win was tried without end.

| Question | Option | Verdict |
|---|---|---|
| Where the evidence lives | Each node infers it from the flags of a resignation | The flags byte is full, and names neither the reason nor the site peers |
| | In the log | It would need cluster version 4, and a slow leader cannot commit it |
| | A hint in heartbeats and site reports | Chosen. Earlier releases ignore the field. A follower sends only its own evidence, since an echo would gain each message's delay and never expire |
| What it does to an election | Voters refuse an excluded candidate | It would bar the only voter with the committed entries |
| | Only the named successor changes | The site peer has the longest log, and wins at its rank |
| | It campaigns last, and one round later if the others are a majority | Chosen. Timing alone changes, so no list can prevent an election |
| When it ends | When a probe shows a fast uplink | It needs bulk test traffic on a link that is already narrow |
| | After a time that doubles | Chosen. A fault that lasts costs about 6 s per 32 minutes |
| The baseline of a new leader | The rate at which it received the log | That is not the unit of the link meter, and does not say whether the predecessor's links were fast |
| | The predecessor's peak, sent while it has no doubt about it | Chosen |

The backoff after repeated losses of the leadership stays in the planner. A loss may be a restart or a request, so it should not change the order of campaigns.
Only a failed placement counts against its target. A slow leader's own transfer times out in that leader's queues.

## Results

The machine was shared. The figures before are the testers'.

| Case | Before | After |
|---|---|---|
| `slow_site_uplink_keeps_leadership` | 36 of 300 writes/s | 291 |
| `placement_returns_leadership_to_slow_node` | 48 of 600 handoffs/s | 595 |
| `leadership_moves_to_node_without_majority` | 15 further terms in 50 s | 1 in 85 s, with no failed election |

`TestFastMajorityLeadsAndServesTheFullRate` runs six seeds in CI. Of 36 seeds, 35 served the full rate from 15 s after the fault. In seed 19, the followers replaced the preferred leader twice within 50 ms of its queue forming, before it had a sample.
The backoff after losses returned the leadership to it at 15 s, and it was excluded 6 s later.

The test narrows only the outbound direction. With both directions narrowed, the simulator's control stream towards the leader built a queue of 20 s, apparently because its link meter does not delay acknowledgements behind that queue. The process case narrows both.

## Not solved

One of three benchmark runs had [a second election](365-figures-of-release-0.3.0.md) after the loss of the leader's site. Sixteen simulated losses under a light load had one election each, so its cause is still unknown.
The false suspicions under steal time that a model tester saw on virtual machines were not reproduced, and no timeout was changed.
