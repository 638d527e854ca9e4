# A relay of an earlier release hides a pin

Case `earlier_relay_hides_pin`, which is open. A model developer found it. It is the remainder of [an earlier bug](bug-relaying_node_ignores_pin_without_certificate.md).

**How it shows.** A certificate is pinned by its hash alone. A current node that relays through a node of 0.2.0-dev commits the certificate's writes as the principal that has its common name. By the code, so does a lagging or relaying node of an earlier release.

**Cause.** Such a relay does not supply the principals, and such a node does not check for a pin.

**Failed attempt.** The relaying node refused those writes. It then relayed no write by common name during an upgrade, even without any pin: 20 of 20 got 503. The upgrade of every node ends the bug.
