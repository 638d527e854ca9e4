# An unreadable run of the deletion index was neither rebuilt nor reported

Case: `tests/cases/09-disks/unreadable_deletion_run_not_reported.py`. A model tester found it on commit 1ef112a.

**Symptom.** Histories got 503 from a ready node without an alarm.

**Cause.** Only a missing or altered block made a run suspect, and failed lookups did not count towards the alarm.

**Fix.** A local run that is unreadable is read again, and rebuilt from the ledger if that fails too. Failed reads of any run count towards the alarm. An archived run is not discarded because of a failed read.

**Tests.** `deletionindex/TestUnreadableRunIsVerifiedAndReported`.

**Cost.** None.
