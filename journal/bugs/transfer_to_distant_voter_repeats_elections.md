# A transfer to a distant voter repeated elections until it timed out

Case: `transfer_to_distant_voter_repeats_elections`. Found by a model tester.

**How it showed.** With a round trip of 200 ms to node 3, `member transfer-leader 3` raised the term by 47 and failed after 10 s.

**Cause.** The limits of a transfer and of an election are multiples of the commit latency, which is that of the nearest majority. The near nodes elected one of themselves before node 3 had their votes, and its first commit reset the estimate.

**Fix.** The leader times one entry at a time for each follower. Before a requested transfer, it raises the commit latency to the successor's sample, and reports that in a heartbeat. No message format changes.

**Test.** The case, `consensus/TestTransferToDistantVoterTakesOneTerm`, and one mutation. Each of 17 runs with round trips of 70 to 400 ms, idle or with writes, took one term.

**Failed attempt.** The duration of the progress check as the round trip. A message in transit ends that check early, and transfers took up to 9 terms.

**Cost.** If a slow successor fails during the transfer, writes wait for up to six times its latency, of which at most 500 ms count. A transfer that the leader starts itself keeps the short limits.
