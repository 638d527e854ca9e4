# `audit get` reported a live key as expired

Found by a model tester.

**How it showed.** A key under a policy of 2 s was put five times a second. With each directory listing delayed by a second, `audit get` without `--as-of` said in three of three runs that the key had expired. Without the delay it printed the value.

**Cause.** The command searched for the last put, and then for the last cut. Each search read to the end that the ledger had at its own time, so the second could find a cut of a put that had been replaced meanwhile.
The hash of a large snapshot can lie between the two.

**Fix.** `FindValue` replaces `CheckPutExpired`, and searches for the cuts through the version at which the first search ended.

**Test.** `audit/TestFindValueReadsThePutAndTheCutsAtOneVersion`.

**Cost.** None.
