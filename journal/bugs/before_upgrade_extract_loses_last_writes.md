# The restore of `audit extract --before-upgrade` lacked the last writes before the finalize step

Case: `before_upgrade_extract_loses_last_writes`. A model tester found it while testing the fixes of retention and the archive. Release 0.3.0 lacks the flag.

**How it showed.** The restore by release 0.2.0 discarded about 100 acknowledged writes as unsigned.

**Cause.** Their checkpoint follows the upgrade record, which that release cannot read, so no backup for it can have the checkpoint.

**Fix.** The command checks the signature itself, and fails without one. It and the manual tell the operator to restore with `--include-unsigned`, and to repeat later revocations.

**Test.** The case, and `TestPreviousReleaseRestoresAnExtractOfAFinalizedArchive`. Both check that the command names the flag.

**Cost and limits.** The records are read once more. Release 0.2.0 still discards them, with its own warning, if the operator omits the flag. The later revocations are not listed.
