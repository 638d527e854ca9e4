# An outbox stalled on a relaying node

Case: `outbox_stalls_on_relaying_node`, which is also the test. Found by a model tester.

**How it showed.** An entry over 10 s old, or any entry in a restored ledger, got `unavailable` while plain writes committed. It was a regression of ae152bb.

**Cause.** The search for earlier attempts needed a linearizable read, which a relaying node refuses.

**Fix.** Such a read now fails with `cluster.ErrRelayOnly`, and only then the node searches the outcomes that it has. They include all that a restore kept.

**Cost.** A relaying node misses what another copy sent since the cut, as docs/reference/outbox.md states. As in 1ef112a, an outbox that starts or has had a failure still needs a linearizable `/v1/whoami`.
