# `audit --archive` failed on a description that it did not need

No case script. A model developer reproduced this lead with the test below.

**How it showed.** After damage to the `archive.json` of a location, `audit verify --archive --trust` ended with "the audit is incomplete".

**Cause.** The command always read that copy of `trust.json`, and assembled the increments with it. It took a missing copy for an empty location.

**Fix.** With `--trust`, a damaged or missing description is ignored, and the increments are read with the trusted file. An outage or a newer format still ends the audit. A command without `--trust` still needs the object.

**Test.** `tests/TestAuditWithTrustFileNeedsNoArchiveDescription`.

**Cost.** Such an audit does not report that damage. The nodes and `backup` repair it.
