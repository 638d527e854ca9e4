# An earlier node repeats an outbox entry after a restore

Case: `earlier_node_repeats_outbox_entry_after_restore`. Found by a model tester.

**How it shows.** An entry without a ledger ID commits, and the cluster is restored. An image sends it to a node of 0.2.0-dev under the new tag, and the counter is 2.

**Cause.** That release ignores `Ledger-Match-Tags`. It ends when all nodes are upgraded.

**No change to the node can help,** because the case has only a released node. A client that refuses such nodes would stop every outbox until the upgrade.

**Failed attempt.** A prototype of the Python client sent an entry without a ledger ID under the parent's tag first. The test supplied that tag, since `/v1/status` of 0.2.0-dev does not name the parent. The case then passed.
But the prototype caused a new duplicate after `restore --keep-client-ids`: an unchanged client sent the entry under the new tag, and the image executed it again under the parent's. The counter was 2, and 1 without the prototype, so it was dropped.

**Not tried.** A client that could verify that the ledger retires the parent's tag could limit the first attempt to such ledgers. That changes the send protocol of both clients.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). An old node rejects `first_ledger`. The case now sends the image at each stage of an upgrade from 0.2.0.
