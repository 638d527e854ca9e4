# A long chain of membership changes made every restore fail

Case: `restore_fails_after_many_membership_changes`. Found by a model tester.

**How it showed.** After about 190 replacements, the new `trust.json` exceeded 1 MiB, although `backup` and the dry run succeeded.

**Cause.** The genesis record holds the chains of all ancestors, and its parser and the file had a limit of 1 MiB.

**Fix.** The limit is now that of a record, 5 MiB, and 16 MiB for the indented file. `backup` and the dry run check it.

**What remains.** By the case's sizes, five voters reach the new limit after about 900 replacements. Removing it needs a genesis format without the chain, in both verifiers, which was not attempted.

**Test.** `backup/TestTrustFileHoldsEveryChainThatFitsARecord`, and the mutation `restore-source/trust-file-limit`.

**Cost.** Earlier builds cannot read a `trust.json` above 1 MiB.
