# A relaying node repeats an outbox entry that has no claim (open)

Case: `relaying_node_repeats_unclaimed_outbox_entry`. It was known as a limit of [sending through a relaying node](bug-outbox_stalls_on_relaying_node.md), and a model developer reproduced it.

**How it shows.** A follower lost its link to the leader. One copy of an outbox sent an addition to a node of 0.2.0-dev. 15 s later the other sent it to that follower as another principal, and the counter was 2.
An entry [with another tag](bug-relaying_node_repeats_outbox_entry_with_another_tag.md) is repeated in the same way.

**Cause.** The earlier release makes no claim. A relaying node cannot make a linearizable read, so it searches only the outcomes that it had before the cut. Refusing the entry there stalled every outbox with a backlog.

**Fix.** None was attempted, because the case was written just before the release.
