# A pinned certificate's retry executed twice after the holder of its common name was revoked

Case: `pinned_certificate_repeats_key_after_revocation`. Found by a model tester. Release 0.3.0 also executes twice, since its keys follow no credential.

**How it showed.** A certificate wrote with an `Idempotency-Key` under its common name, and was pinned to a new principal. After the old principal was revoked, the retry committed again.

**Cause.** For a pinned certificate the node read changes only through the version of its own principal, but looked the common name up in the present table, where it had no holder.

**Fix.** The node takes the holders of both credentials at one revision, reads all changes through it, and undoes them in order. [470](../decisions/470-ownership-follows-the-ledgers-order.md) has the rule, the options and the cost.

**Test.** `tests/TestKeyedRequestsMatchTheModelOfMovingCredentials` compares 1,200 seeded steps with a model. The mutation `order/pin-hides-changes-of-common-name` restores this fault.
