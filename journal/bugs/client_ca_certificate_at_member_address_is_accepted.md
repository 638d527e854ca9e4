# A certificate of a clients' CA is accepted at a member's address

Case: `client_ca_certificate_at_member_address_is_accepted`. Found by a model developer.

**How it showed.** While `ca.crt` has that CA, the peer port accepts a holder who answers at a member's address.

[The fix of the wider leak](client_ca_in_ca_file_issues_member_certificate.md) gives the cause, and why no released peer can be told from such a holder.

**How it ended.** With [the end of interoperation with 0.1.0 and 0.2.0-dev](../decisions/160-refusing-old-releases.md), no node serves at cluster version 1, so the guess by address is gone. Each way out of that version checks `ca.crt`, and so does the finalize step to version 3, which covers a cluster that 0.2.0-dev finalized.
The case now requires that refusal for each node, and then that the peer port refuses the certificate. `ca.crt` stays the definition of who may issue members, so a CA that an operator leaves there is trusted.
That is a stated limit and no fix. During the replacement of a CA, `ca.crt` also holds one that has issued no member yet, and its first member presents the same kind of certificate. [A model reader](../decisions/186-changed-tests.md) confirmed that the former input is still accepted.

**The later fix.** The claim that no fix exists was wrong. [The peer port now requires a proof of the member's signing key](../decisions/410-proof-of-the-member-key.md), and refuses that CA at the address of a member that has ever sent one.
