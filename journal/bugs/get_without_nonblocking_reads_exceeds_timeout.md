# A get on a file system without RWF_NOWAIT could exceed its timeout

A model reported this as a lead, without a script.

**Cause.** The cached read fell back to a blocking one, outside the gate.

**Fix.** Such a read counts as not cached, except on tmpfs. On those file systems each lookup in a table now takes the slower path.

**Test.** `host/TestFileWithoutNonblockingReadsIsNotCached`.
