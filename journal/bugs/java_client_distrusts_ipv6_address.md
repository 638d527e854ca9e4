# The Java client cannot reach a TLS node by its IPv6 address (open)

Case: `java_client_distrusts_ipv6_address`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use. A node's address is an IPv6 literal with a run of zero groups, such as `[2001:db8::17]` or `[::1]`, and its certificate comes from `init`.

**Promise:** JAVA-1 and JAVA-2 (docs/reference/java.md), which name OkHttp 3.13 and no such limit. `init` accepts these addresses.

**Observed:** the write fails with `untrusted_certificate`: "Hostname 2001:db8::17 not verified", beside the certificate's name `2001:db8:0:0:0:0:0:17`. Writing the address in full does not help. 2 of 2 runs failed; the control with a host name passed. The option `resolver` led the connection to 127.0.0.1, so no IPv6 socket was used.

**Cause:** java/src/main/java/example/hubbard/ledgerkv/Transport.java:64 keeps OkHttp's host name verifier. Before 4.5, that compares the URL's compressed address with the JDK's expanded one as text. java/pom.xml pins 3.13.1.

**Elsewhere:** discovered members and a promoted standby use the same verifier, so IPv6 addresses there should fail too; not run. Node's check accepts the address.

**Fix hint:** set a `HostnameVerifier` that compares IP addresses as bytes, and leaves names to OkHttp.
