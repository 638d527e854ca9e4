# recover counted the voters of a handover that never committed

Case: `recover_counts_voters_of_uncommitted_handover`. Found by a model tester.

**How it showed.** Nodes 3 and 4 failed with the handover that promotes node 4 in their logs. Nodes 1 and 2 committed writes as a majority of three, and were lost. `recover` counted two missing voters of four, and printed "no acknowledged write is lost".

**Cause.** The verdict, the check for a lost log end and the check for conflicts used only the voters of the recovered state.

**Fix.** All three also use the voters that signed the newest checkpoint. Those are the previous voters until the new ones have signed.

**Test.** The case, `backup/TestRecoverCountsThePreviousVotersUntilAChangeIsSettled`, and one mutation.

**Rejected.** The voters at the survivors' last committed record: a lost node may not have known of that commit.

**Cost.** Between a handover and the next checkpoint, `recover` may report a possible loss, or need `--accept-loss` or `--prefer`, although nothing is lost.
