# A relaying node ignores a pin whose request has no certificate

Case `relaying_node_ignores_pin_without_certificate`. It is the remainder of [a bug that a model tester found](relaying_node_ignores_pinned_certificate.md).

**How it shows.** An admin pins a certificate through the API by its hash alone. A relaying node then commits the certificate's writes as the principal that has its common name. By the code, the same follows any pin that a node of an earlier release receives.

**Cause.** The hash does not reveal the common name, so the node cannot supersede that principal's record. Any later change of that principal ends the effect.

**Failed attempt.** In commit 799ebe79 a node made a linearizable read, or copied the principals from its relay, before each write that only a common name authenticates.
This case and that of [an interrupted pin](interrupted_pin_leaves_common_name_holder.md) passed, unless the relay ran 0.2.0-dev. Refusing those writes gave 503 for 20 of 20 during an upgrade without any pin.
A model tester then showed that ordinary faults hurt every terminal with such a certificate, although nobody had pinned one: [relayed writes fell from 3,005 to 552 a second](relay_serializes_common_name_writes.md),
and [a follower's slow disk stopped its writes](slow_follower_disk_stalls_common_name_writes.md). The commit was undone.

**Why release 0.2.0 left it open.** One shared fetch of the principals from the leader might avoid both faults, but would put an untested request before each such write. These designs were not built either:

- Requiring the certificate breaks the programs that follow the documentation of 0.2.0-dev.
- Superseding every principal with a common name takes up to 100,000 transactions.
- A leader could refuse each write of such a principal that precedes any change of principals. A leader of an earlier release could then commit a copy of a refused request.

Sending the certificate's hash with each forwarded request would let the leader check it exactly. That needs a new cluster version.

**How it ended.** From cluster version 3 on, [the leader checks the certificate](../decisions/172-pins.md). The case passes, and `TestPinEndsTheUseOfTheCommonNameOnEveryNode` checks the same.
