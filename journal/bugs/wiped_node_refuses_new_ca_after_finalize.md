# A wiped node of a finalized cluster refused the members of a second CA

**Found by** a model tester, as a regression of [the check of a sender's CA](client_ca_in_ca_file_issues_member_certificate.md).

**How it showed.** Members of a second CA replaced two of three nodes of an upgraded and finalized 0.1.0 cluster. The third started on an empty disk without `members.json`, and refused both.

**Cause.** An empty disk has cluster version 1, at which a CA must have been seen at a known member's address. No such address answered.
The version in the request's headers is the sender's own claim, so accepting it would let the holder of a clients' CA in again.

**Fix.** A refused sender posts its chain of handovers and a signature of its TLS certificate to `/member-proof/v1`. The receiver verifies the chain from `trust.json`,
and that the signer is a voter at its end. It then accepts that one certificate until it exits, and no other of its CA. The holder of a clients' CA has no signing key,
and a copied proof names a certificate whose key it lacks.

**Tests.** The case, `TestClusterVersion1AcceptsOnlyTheCertificateOfAValidProof` and `TestMemberProofBindsTheVoterAndTheCertificate`, with three mutations under `trust/`.

**Cost.** One new route, and one request after each such refusal of a control stream. A proof may have 1 MiB.
A former voter can present a shortened chain, so the chain must [contain the receiver's membership](outdated_members_file_disables_member_proof.md). A receiver that still takes that voter for current accepts its certificate.
By reading, a majority of such voters can also prove a new ID, whose certificate stays accepted after the node has learned the real membership.
If the senders run 0.2.0-dev, the operator still copies a member's `members.json` beside its `config.toml`.
