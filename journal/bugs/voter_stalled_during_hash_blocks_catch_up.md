# A voter that stalled during its hash blocked a catch-up

Case: `voter_stalled_during_hash_blocks_catch_up`. Found by a model tester.

**How it showed.** One of three nodes copied a base, and the disk of another stalled while it hashed that state. No write committed for the 75 s observed.

**Cause.** A voter answered "pending" for any unfinished job, and the receiver waits for a pending voter without a limit. So do backups and the comparison of the state.

**Fix.** A voter answers 503 while its job has read no row for 5 s, or for 30 s if no rebuild asks. It then counts as absent, so the receiver votes and does not serve.
The job continues, and the voter counts again when it reads. Time in the rate limiter, expired rows and the search for part boundaries are progress, so a slow voter with a large state still counts.

**Test.** `cosign/TestStalledJobCountsAsAbsentUntilItResumes` and `cosign/TestJobThatReadsRowsIsNotStalled`, and the mutations `state-hash/stalled-job-stays-pending`,
`state-hash/throttled-job-counts-as-stalled` and `state-hash/slow-job-counts-as-stalled`.

**Cost.** One atomic load per hashed row. After a stall of about 10 s the copy is unconfirmed, so the voters hash the state once more before the receiver serves.
The format of the answers is unchanged, so a stalled voter of 0.2.0-dev still looks like a slow one.

**Failed attempts.** None. Calls of the rate limiter alone were rejected as the measure of progress: with large values, the search for boundaries reads much of the state without one.
