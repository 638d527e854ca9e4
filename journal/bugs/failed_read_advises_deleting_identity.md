# A failed read of identity.json gave the advice to delete it

A review of the code found it.

**Symptom.** After EMFILE, EIO or EACCES, the error told the operator to delete an intact `identity.json`, which holds the minimum cluster version. `members.json` had the same advice.

**Cause.** One message covered failed reads and invalid content.

**Fix.** Only invalid content gets that advice.

**Tests.** `datadir/TestFailedReadOfIdentityGivesNoAdviceToDelete`, `config/TestFailedReadOfKnownMembershipGivesNoAdviceToDelete`.

**Cost.** None.
