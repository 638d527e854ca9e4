# A node with a slow clock accepts an expired member certificate on its peer port (open)

Case: `slow_clock_accepts_expired_member_certificate`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** security

**Trigger:** one ordinary fault, and a holder of an expired node certificate. One clock of three falls an hour behind. A certificate that expired ten minutes ago asks that node's peer port for a record.

**Promise:** ACCESS-9 and ACCESS-16 (docs/operations/security.md#certificates: an expired certificate stops working). journal/bugs/slow_clock_accepts_expired_certificate.md admits it.

**Observed:** status 200 with the record's value, although the node already has the alarm for its clock (3 of 3 runs). The control, which asks a node with a right clock, is refused.

**Cause:** internal/network/pki/chain.go:129 verifies by the local clock alone.

**Elsewhere:** by the journal, the client port of a node that knows no majority's time.

**Fix hint:** also require validity by the majority's time when the node knows it, as the client port does.
