# `backup` demanded `--upgrade-location` for a location that commit 1ef112a had continued

A lead of a model tester, without a script.

**How it showed.** That build wrote a location after the finalize step, and the next run of this build failed.

**Cause.** That build writes no marker before it seals a large chunk.

**Fix.** A location that has the upgrade record and ends with a run record needs no consent. Release 0.1.0 cannot restore it, and did not write its end.

**Test.** `backup/TestLocationWithARunAfterTheUpgradeNeedsNoConsent`.

**Cost.** Before a refusal, the run may read every chunk of the location.
