# A read failed if its deferred chunk arrived meanwhile

Case: `tests/cases/09-disks/read_fails_when_deferred_chunk_arrives.py`. A model tester found it on commit 1ef112a.

**Symptom.** A rebuilt node answered 503 "chunk is damaged".

**Cause.** The check of a peer's chunk assumed that the first local version only rises.

**Fix.** After the peer has answered, the read uses the local file if there now is one.

**Tests.** `catchup/TestDeferredReadUsesTheChunkThatArrivesMeanwhile`.

**Cost.** None.
