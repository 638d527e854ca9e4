# A certificate of the members' own CA is accepted at a member's address (open)

Case: `members_ca_certificate_at_member_address_is_accepted`. Found by a model developer, as the rest of [the wider leak](client_ca_in_ca_file_opens_peer_port.md).

**How it shows.** The holder of a certificate with a member's URI from the CA of the members answers at the address of that member while it is stopped. It then reads records on the peer port.

**Cause.** A member that went back to release 0.3.0 and was renewed presents the same: a new key of that CA at its address, and no proof. That release signs nothing that is bound to a connection.

**Why it is open.** Refusing every new key without a proof, once a member has sent one, would close this case and cut such a member off at its next renewal.
[A cluster version that excludes 0.3.0](../decisions/410-proof-of-the-member-key.md) can require the proof from everybody.
