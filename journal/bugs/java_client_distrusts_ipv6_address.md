# The Java client cannot reach a TLS node by its IPv6 address

Case: `java_client_distrusts_ipv6_address`. Found by a model tester on release 0.3.0.

**Class:** node or client stall

**Trigger:** plain use. A node's address is an IPv6 literal with a run of zero groups, such as `[2001:db8::17]` or `[::1]`, and its certificate comes from `init`.

**Promise:** JAVA-1 and JAVA-2 (docs/reference/java.md), which name OkHttp 3.13 and no such limit. `init` accepts these addresses.

**Observed:** the write fails with `untrusted_certificate`: "Hostname 2001:db8::17 not verified", beside the certificate's name `2001:db8:0:0:0:0:0:17`. Writing the address in full does not help. 2 of 2 runs failed; the control with a host name passed. The option `resolver` led the connection to 127.0.0.1, so no IPv6 socket was used.

**Cause:** OkHttp 3 compares the URL's compressed address with the JDK's expanded one as text.

**Fix:** The client also offers OkHttp's verifier the expanded address.

**Test:** The case.

**Cost and limits:** None.
