# A relaying node repeats an outbox entry that has no claim

Case: `relaying_node_repeats_unclaimed_outbox_entry`. It was known as a limit of [sending through a relaying node](outbox_stalls_on_relaying_node.md), and a model developer reproduced it.

**How it shows.** A follower lost its link to the leader. One copy of an outbox sent an addition to a node of 0.2.0-dev. 15 s later the other sent it to that follower as another principal, and the counter was 2.
An entry [with another tag](relaying_node_repeats_outbox_entry_with_another_tag.md) can be repeated in the same way if the relay runs 0.2.0-dev. No case shows that variant.

**Cause.** The earlier release makes no claim. A relaying node cannot make a linearizable read, so it searches only the outcomes that it had before the cut. Refusing the entry there stalled every outbox with a backlog.

**Failed attempt.** The relaying node looked up the entry under every principal on its relay, through `/request-states/v1`. The counter was still 2: in the case, the only reachable peer is the node of 0.2.0-dev, which lacks that route.
Refusing the entry there would stall uncopied outboxes in a mixed cluster. The change was dropped. It might help with a current relay, which was not tested, but it would send thousands of keys per entry in a cluster with thousands of principals.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). Only the leader decides, and an old node executes no entry of a current client. The case now has three current nodes, and also requires that both copies succeed.
