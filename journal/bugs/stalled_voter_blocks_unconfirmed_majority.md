# A voter with a stalled disk kept a majority of unconfirmed copies from serving

Case: `stalled_voter_blocks_unconfirmed_majority`. The README listed it as a limit, and a model developer wrote the script.

**How it showed.** One of three disks stalled, and the other two nodes each copied their state from the other. No write committed for the 40 s observed.

**Cause.** Unconfirmed copies waited for each connected voter that was not closed for a repair. A stalled voter answers that question from memory, but can neither hash nor lead.

**Fix.** A connected voter that has not been ready for 15 s counts as absent. The node that waits measures this through the readiness route, so the reason does not matter.
It asks the voters concurrently, so that one without an answer does not use up the timeout of the others. The unconfirmed copies must still be a majority on their own.

**Tests.** The case, `cosign/TestOnlyAConnectedMajorityOfUnconfirmedCopiesLacksAWitness`, and the mutation `state-hash/voter-out-of-service-is-awaited`.
One run with five nodes stalled the leader instead, and an unconfirmed node took over.

**Rejected.** A report from the stalled voter: it does not time its WAL writes, and reports nothing while it opens.

**Cost.** The majority also trusts its copies, until the next comparison, if the other voter is merely slow to become ready. It already did so 5 s after a voter went down.
