# A node with a slow clock accepted an expired member certificate

Case: `slow_clock_accepts_expired_member_certificate`. Found by a model tester on release 0.3.0.

**How it showed.** With its clock an hour behind, a node gave a record to a certificate that had expired ten minutes ago.

**Cause.** The peer port verified by the local clock alone.

**Fix.** Both ends of a peer handshake also compare the chain's expiry with the majority's time, and an open connection does so every 5 s.

**Test.** `pki/TestPeerCertificateExpiresAtTheMajorityTime`, mutation `guards/peer-expires-by-one-clock`.

**Cost.** While a majority's clocks are past an expiry, no node accepts that certificate.

**What remains.** A node that knows no majority's time has only its own clock. It must accept peers by that clock, since it learns the time from them.
