# recover refused a survivor whose store alone showed its ledger

No case script. Found by seed 10 of `tests/TestBackupModel`.

**How it showed.** `recover` failed with "expected a node's data directory" for a survivor with a damaged `identity.json` and no chunk.

**Cause.** Only a readable chunk could replace the identity file.

**Fix.** The newest delta, which names its ledger, does too.

**Test.** `tests/TestRecoverRecognizesASurvivorByItsStoreAlone`.

**Cost.** None.
