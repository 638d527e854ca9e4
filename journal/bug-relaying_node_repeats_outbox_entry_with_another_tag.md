# A relaying node repeats an outbox entry that has another tag (open)

Case: `relaying_node_repeats_outbox_entry_with_another_tag`. It was known as a limit of [sending through a relaying node](bug-outbox_stalls_on_relaying_node.md), and a model developer reproduced it.

**How it shows.** An addition was appended without a known ledger ID, and only the original outbox had a batch for it before `restore --keep-client-ids`. A follower then lost its link to the leader.
The original sent the addition to the leader, and its image sent it to that follower. The counter was 2. All nodes and clients were current, and the cluster ran with `--insecure`.

**Cause.** The copies use different tags, so only the search for other tags relates them. A relaying node searches only the outcomes that it had before the cut.

**Fix.** None was attempted, because the case was written just before the release.
