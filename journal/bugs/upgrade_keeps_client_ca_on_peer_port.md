# A CA of clients could issue members after the upgrade

Case: `upgrade_keeps_client_ca_on_peer_port`. Found by a model tester.

**How it showed.** After the documented upgrade from 0.1.0, a certificate with a member's URI from the clients' CA read a record on the peer port.

**Cause.** Release 0.1.0 needed that CA in `ca.crt`, all of which the peer port trusts. Only the changelog named the move to `client-ca.crt`.

**Fix.** A node reports the CAs of `ca.crt` that could issue a member but issued no current one (`unused_cas`). `upgrade finalize`, `fleet finalize` and `PUT /v1/cluster-version` are refused while there is one; the HTTP request checks only the node that receives it. The guide has the step directly before finalizing, and says how to go back after it, which was a separate lead.

**What remains.** The peer port still accepts such a CA while it is in `ca.crt`: before the finalize step, and in a cluster that 1ef112a finalized, where `upgrade status` only names it. The case passes through its second condition, and still gets the record. A node cannot tell that CA from a new one that was appended for a replacement. I considered two other designs and built neither. A proof of the signing key on the peer port could be omitted by anyone who claims to be 1ef112a, so it needs a new cluster version. Distrusting a CA that is in both files would stop a CA replacement whose new CA already issues clients.

**Test.** `tests/TestUpgradeIsNotFinalizedWhileAClientAuthorityCanIssueMembers`, `pki/TestUnusedAuthoritiesAreThoseThatCouldIssueAMember`.

**Cost.** An upgrade cannot be finalized during a replacement of the CA, or with unused CAs in `ca.crt`. The status has a new field.

**How it ended.** The fix and the case were deleted with [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md). The case `client_ca_certificate_at_member_address_is_accepted` covers what remains.
