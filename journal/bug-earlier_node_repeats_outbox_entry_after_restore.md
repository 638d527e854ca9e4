# An earlier node repeats an outbox entry after a restore (open)

Case: `earlier_node_repeats_outbox_entry_after_restore`. Found by a model tester.

**How it shows.** An entry without a ledger ID commits, and the cluster is restored. An image sends it to a node of 0.2.0-dev under the new tag, and the counter is 2.

**Cause.** That release ignores `Ledger-Match-Tags`. It ends when all nodes are upgraded.

**No fix was built.** The case has only a released node, so no change to the node can help, and a client that refuses such nodes would stop every outbox until the upgrade. A client could read the ledger's ancestors and try each of their tags first. After `--keep-client-ids` the first of those attempts would execute, so that covers only other restores. It changes the send protocol of both clients, and was not tried for lack of time before the release.
