# A CA for clients in ca.crt opened the peer port

Case: `client_ca_in_ca_file_opens_peer_port`. Found by a model tester on release 0.3.0.

**How it showed.** A certificate of that CA with a member's URI read a record from the peer port, while the member kept running.

**Cause.** The port accepted any chain to `ca.crt`. Only a finalize step checked the CAs, and a new cluster takes none.

**Fix.** [A node signs its TLS key with its signing key](../decisions/410-proof-of-the-member-key.md). A key without that proof must answer at the member's address.

**Test.** `pki/TestOnlyTheHolderOfAMemberKeyIsAdmitted`, and five mutations under `guards/`.

**Cost.** One more certificate in a peer handshake, one Ed25519 verification for a new key, and the file `peer-keys.json`.

**A failed attempt.** The first version refused every unknown node of an unknown CA. Three older cases then failed, in which a wiped node must accept the successors of all members that it knows. Such a node now sends its handovers.

**What remains** is listed in the decision.
