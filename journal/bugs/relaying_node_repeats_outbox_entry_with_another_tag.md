# A relaying node repeats an outbox entry that has another tag

Case: `relaying_node_repeats_outbox_entry_with_another_tag`. It was known as a limit of [sending through a relaying node](outbox_stalls_on_relaying_node.md), and a model developer reproduced it.

**How it shows.** An addition was appended without a known ledger ID, and only the original outbox had a batch for it before `restore --keep-client-ids`. A follower then lost its link to the leader.
The original sent the addition to the leader, and its image sent it to that follower. The counter was 2. All nodes and clients were current, and the cluster ran with `--insecure`.

**Cause.** The copies use different tags, so only the search for other tags relates them. A relaying node searched only the outcomes that it had before the cut.

**Fix.** In a ledger that keeps client IDs, a relaying node looks up the tags of an outbox entry on its relay, which first makes a linearizable wait. The peer route is `/request-states/v1`. Replicas write nothing new.

**Test.** The case, and `service/TestRelayingNodeSearchesTagsOnItsRelay`.

**Cost.** Such a batch takes a further round trip per 8 KiB of request IDs, and gets `unavailable` while the relay cannot read.
A relay of 0.2.0-dev lacks the route. The node then searches its own outcomes as before, so that outboxes keep sending, and [the duplicate remains possible](relaying_node_repeats_unclaimed_outbox_entry.md) until that relay is upgraded.
