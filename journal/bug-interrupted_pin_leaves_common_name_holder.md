# An interrupted pin leaves the holder of the common name unchanged

Case `interrupted_pin_leaves_common_name_holder`. A model tester found it. It is a remainder of [an earlier bug](bug-relaying_node_ignores_pinned_certificate.md).

**How it showed.** The node that received `principal add --pin-cert` is killed after the pin commits, and the command has no other endpoint. It fails, and `principal whoami` names the new principal. A relaying node still commits the certificate's writes as the principal that has its common name.

**Cause.** `PutPrincipal` commits the pin, and then rewrites the holder of the common name in a second transaction. Only a repeated request completes an interrupted pair.

**First change.** The command's error advised `principal whoami`, which hid the gap. It now says to repeat the command, and a repeated `rotate --keep-current` no longer stores the credential twice. `TestInterruptedPinCanBeRepeated` checks both. That was no fix.

**Fix.** A node [checks for a pin before each write by common name](bug-relaying_node_ignores_pin_without_certificate.md), so the refusal no longer depends on the second transaction. That file has the test, the cost and the limits.
