# A stalled voter delayed each delta of a catch-up

Case: `stalled_voter_delays_each_delta`. Found by a model tester.

**How it showed.** One of three nodes caught up while the disk of another was stalled. Writes stopped for about 50 s, and for 7 s if that node was killed instead.

**Cause.** The confirmation of each file began with no record of earlier timeouts, and waited twice for `pollTimeout`.

**Fix.** A `Confirmer` records each voter that has timed out, separately for bases and deltas. One background request at a time probes that voter, and a poll waits only for
the first second of a probe. The voter remains a missing witness, and can confirm or contradict files again once it has answered.

**Test.** `cosign/TestSilentVoterIsNotAwaitedForEachFile` and `cosign/TestSilentVoterCountsOnceItAnswers`, and the mutations `state-hash/silent-voter-awaited-for-each-file` and `state-hash/silent-voter-never-counts-again`.

**Cost.** A needed voter that is silent for 5 s, as documented, leaves the copy unconfirmed; before, it had about 15 s. The receiver then serves only after a hash of its whole state.

**Failed attempts.** None.
