# `audit get --as-of` did not wait for the signature of its version

Case: `audit_get_as_of_skips_signature_wait`. Found by a model tester.

**How it showed.** The command failed at once for a version that had just committed.

**Cause.** The read waited only for unsigned writes of the key, but the absence of a write needs a signature too.

**Fix.** `FindLastWrite` also waits for the signature of the requested version.

**Test.** `audit/TestFindLastWriteWaitsForTheSignatureOfItsVersion`.

**Cost.** None.
