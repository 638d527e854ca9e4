# A relaying node serialized the writes of certificates with a common name

Case: `relay_serializes_common_name_writes`. A model tester found it in commit 799ebe79. No release has it.

**How it showed.** With one cut link and a delay of 1 ms, the relaying node committed 552 writes a second instead of 3,005. At 25 ms, 1,058 writes timed out.

**Cause.** [That commit](relaying_node_ignores_pin_without_certificate.md) fetched the principals from the relay for each write, and each fetch held one of a few slots.

**Fix.** The commit was undone.

**Test.** The case.

**Cost.** The two bugs of pins that the commit had fixed are open again.
