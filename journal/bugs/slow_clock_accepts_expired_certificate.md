# A node with a slow clock accepted an expired certificate

Case: `slow_clock_accepts_expired_certificate`. A lead, reproduced by a model developer.

**How it showed.** A follower whose clock was 20 minutes slow committed a write that the other nodes refused.

**Cause.** The majority's time only confirmed refusals; the local clock alone decided acceptance.

**Fix.** Each request, and each watch or stream once a second, also compares the expiry of the certificate and its CA with the majority's time. The refusal is 503. Record times are not used: they never decrease, so wrong clocks would lock clients out permanently.

**Test.** `httpapi/TestCertificateExpiresAtTheMajorityTime`, mutation `trust/slow-clock-extends-certificate`.

**Cost.** A request with a certificate reads the replica's status; this was not measured. While a majority's clocks are past an expiry, no node accepts that certificate. A node that knows no majority's time, and the peer port, use the local clock alone.
