# A relaying node ignores a pin whose request has no certificate

Case `relaying_node_ignores_pin_without_certificate`, which is open. It is the remainder of [a bug that a model tester found](bug-relaying_node_ignores_pinned_certificate.md).

**How it shows.** An admin pins a certificate through the API by its hash alone. A relaying node then commits the certificate's writes as the principal that has its common name. By the code, the same follows any pin that a node of an earlier release receives.

**Cause.** The hash does not reveal the common name, so the node cannot supersede that principal's record. Any later change of that principal ends the effect.

**Why it is open.** These designs were considered, and none was built:

- Requiring the certificate breaks the programs that follow the documentation of 0.2.0-dev.
- Superseding every principal with a common name takes up to 100,000 transactions.
- A leader could refuse each write of such a principal that precedes any change of principals. A leader of an earlier release could then commit a copy of a refused request.
- A linearizable read before each write by common name adds a round trip, and a relay of an earlier release cannot answer it.

Sending the certificate's hash with each forwarded request would let the leader check it exactly. That needs a new cluster version.
