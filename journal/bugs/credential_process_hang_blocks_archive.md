# A credential program that hung blocked the archive

Case: `tests/cases/09-disks/credential_process_hang_blocks_archive.py`. A model tester found it on commit 1ef112a.

**Symptom.** Nothing was archived for as long as that process lived.

**Cause.** The library runs the program without a timeout, and holds its lock meanwhile.

**Fix.** Package `objectstore` runs the program itself, and kills it after 30 s. That also applies to `backup`, `restore` and `audit`.

**Tests.** `objectstore/TestCredentialProcessEndsAtItsTimeout`, `objectstore/TestCredentialsOfAProcessAreKeptUntilTheyExpire`.

**Cost.** A program that needs more than 30 s now fails.
