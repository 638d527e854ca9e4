# A restart discarded the upload of a snapshot

Case: `tests/cases/09-disks/snapshot_upload_restarts_from_zero.py`. A model tester found it on commit 1ef112a.

**Symptom.** The restarted uploader asked the voters again, who no longer had that state, and started another snapshot.

**Cause.** The signed statement was only in memory until the last file was uploaded.

**Fix.** The uploader stores it beside the staged files as soon as it has it, and verifies it before it uses it again.

**Tests.** `archive/TestResumedUploadNeedsNoSecondSignature`.

**Cost.** The new file `archive.tmp/statement.json`, of format 1, which earlier builds ignore.
