# A certificate of a clients' CA is accepted at a member's address (open)

Case: `client_ca_certificate_at_member_address_is_accepted`. Found by a model developer.

**How it showed.** While `ca.crt` has that CA, the peer port accepts a holder who answers at a member's address.

It is open. [The fix of the wider leak](bug-client_ca_in_ca_file_issues_member_certificate.md) gives the cause, and why no released peer can be told from such a holder.
