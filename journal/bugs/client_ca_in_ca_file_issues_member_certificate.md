# A CA of clients in ca.crt could issue a member

**Found by** a model tester; see [the first fix](upgrade_keeps_client_ca_on_peer_port.md), which only refused the finalize step.

**How it showed.** After an upgrade from 0.1.0, a certificate of that CA with a member's URI read a record on the peer port.

**Cause.** The peer port trusted every CA in `ca.crt`. The file does not say which ones are for clients.

**Fix.** At cluster version 1, a sender's CA must have issued the node's own certificate, or one that a member presented when the node dialled its address.
For an unknown CA the node first makes a TLS handshake with the member, so a renewal by a new CA works at its first request. The peers need no change.
Cluster version 2 has no such check, because the finalize step has examined `ca.crt`.

**Tests.** The case, `TestClusterVersion1RefusesAnAuthorityThatNoMemberUses` and `TestClusterVersion1AcceptsAMemberThatWasRenewedByAnotherAuthority`.

**Cost.** At cluster version 1, each peer request verifies its chain again. A node that missed the addition of the first member of a new CA refuses that member until another leader informs it.
That risk is why the check does not extend to cluster version 2.

**Still open** as `client_ca_certificate_at_member_address_is_accepted`. A holder of such a certificate who answers at a member's address is accepted.
To the node, that is the same input as a member of 0.1.0 that was renewed by a new CA. A proof of the signing key would tell them apart, but no released build sends one.
A cluster that 1ef112a finalized with that CA in `ca.crt` also still trusts it; `upgrade status` names it.

**How it ended.** The fix and the case were deleted with [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md). The case `client_ca_certificate_at_member_address_is_accepted` covers what remains.
