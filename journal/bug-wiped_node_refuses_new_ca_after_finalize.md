# A wiped node of a finalized cluster refuses the members of a second CA (open)

**Found by** a model tester, as a regression of [the check of a sender's CA](bug-client_ca_in_ca_file_issues_member_certificate.md).

**How it shows.** Members of a second CA replace two of three nodes of an upgraded and finalized 0.1.0 cluster. The third starts on an empty disk without `members.json`, and refuses both.

**Cause.** An empty disk has cluster version 1, at which a CA must have been seen at a known member's address. No such address answers.

**Why it is open.** The node has only the files of `init`, in which `ca.crt` names both CAs. They are the same in a cluster that is not finalized and whose second CA is for clients.
The version in the request's headers is the sender's own claim, so accepting it would let that CA's holder in again. A fix needs a proof that starts at the keys in `trust.json`,
before the sender is admitted, which is a new handshake. No code was tried. The check stays, because a disclosure of records is worse than a refusal with a remedy.

**Remedy.** Copy a member's `members.json` beside the node's `config.toml`, and start it. The case passed with that step added.

**Test.** The case of this name, as an expected failure.
