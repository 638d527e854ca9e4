# An outdated `members.json` disabled the membership proof

Case: `outdated_members_file_disables_member_proof`. A model tester found it.

**How it showed.** A wiped node of an upgraded 0.1.0 cluster had a `members.json` whose other members had since been replaced by nodes of a second CA. It refused those, and never became ready.

**Cause.** Former voters can sign another chain, so a node that knew any membership change refused every [proof](wiped_node_refuses_new_ca_after_finalize.md).

**Fix.** Such a node accepts a chain that contains its own membership, with the same version, members and keys. Only that membership's voters can sign the certificate, or the next handover.

**Tests.** The case, which CI runs, and `node/TestMemberProofBindsTheVoterAndTheCertificate`. Mutations: `trust/proof-omits-the-known-membership` and `trust/proof-may-be-a-later-fork`.

**Cost.** At cluster version 1, every node now accepts a certificate from any CA in `ca.crt` that one of its known voters has signed with its `signing.key`.
