# An interrupted pin leaves the holder of the common name unchanged

Case `interrupted_pin_leaves_common_name_holder`. A model tester found it. It is a remainder of [an earlier bug](relaying_node_ignores_pinned_certificate.md).

**How it shows.** The node that received `principal add --pin-cert` is killed after the pin commits, and the command has no other endpoint. It fails, and `principal whoami` names the new principal. A relaying node still commits the certificate's writes as the principal that has its common name.

**Cause.** `PutPrincipal` commits the pin, and then rewrites the holder of the common name in a second transaction. Only a repeated request completes an interrupted pair.

**What changed.** The command's error advised `principal whoami`, which hid the gap. It now says to repeat the command, and a repeated `rotate --keep-current` no longer stores the credential twice. `TestInterruptedPinCanBeRepeated` checks both. This is no fix.

**Failed attempt.** [A check for a pin before each write by common name](relaying_node_ignores_pin_without_certificate.md) passed this case, but caused two other bugs and was undone.

**Why release 0.2.0 left it open.** These other designs were considered, and none was built, for lack of time to test a change of the server:

- One transaction could write both records. Each change of principals has one record so far, so the replicas and auditors of both releases would have to be tested with it.
- A rewrite before the pin leaves a node that has the rewrite but lacks the pin.
- Another node cannot complete the pair, since the ledger holds only the certificate's hash.

[Forwarding that hash with each request](relaying_node_ignores_pin_without_certificate.md) would fix this too, and needs a new cluster version.

**How it ended.** From cluster version 3 on, [the leader checks the certificate](../decisions/172-pins.md). The case passes, and `TestPinEndsTheUseOfTheCommonNameOnEveryNode` checks the same.
