# A chunk that took a peer over 5 s to read was never copied

Case: `tests/cases/09-disks/large_chunk_is_never_copied.py`. A model tester found it on commit 1ef112a.

**Symptom.** Every attempt ended with "peer sent nothing for 5s".

**Cause.** The source verified the whole chunk before its first byte.

**Fix.** The source sends the chunk while it verifies it. It holds back the last piece until the verification has passed, and otherwise aborts the response.

**Limit.** A snapshot file is still verified in advance, but only after the receiver has found its unverified copy invalid.

**Tests.** `catchup/TestChunkIsSentDuringItsVerificationButNeverWholeIfDamaged`.

**Cost.** A receiver can get most of a damaged chunk before the abort. It installs none of it.
