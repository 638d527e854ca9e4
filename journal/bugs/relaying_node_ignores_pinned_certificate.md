# A relaying node ignored `--pin-cert`, and committed a forbidden write

Case `relaying_node_ignores_pinned_certificate`. Found by a model tester. Release 0.2.0-dev has it too.

**How it showed.** A follower's link to the leader was cut. A certificate that one principal admitted by its common name was pinned to another with fewer rights. The leader answered 403, but the same write committed through the follower.

**Cause.** The leader refuses a write only if the record of its principal has changed since the entry node authorized it. A pin changed only the record of the new principal.

**Fix.** After the pin has committed, the node writes the unchanged record of the principal that has the certificate's common name. That is an ordinary change of a principal, so the format is the same, and leaders of earlier releases enforce it too. It also ends the streams and watches that the certificate opened under that name. The request succeeds only after both commits, and its repetition completes an interrupted one.

A node also looks up a certificate's hash and common name under one lock, so that it cannot miss the pin and then find the later record.

**Test.** `tests/TestPinSupersedesTheHolderOfTheCommonName`, and the mutation `principal/pin-leaves-common-name-holder`.

**Cost.** Such a pin takes a second transaction, and changes the `transaction_id` of the other principal. All streams and watches of that principal end, and a relaying node answers its writes with 503, as after any change of it.

**Limits.** A lagging node can commit a write between the two transactions, before the pin is acknowledged. A pin [without the certificate](relaying_node_ignores_pin_without_certificate.md) is not covered.
