# An OutOfMemoryError in one append corrupted the Java outbox's log

Case: `out_of_memory_corrupts_java_outbox`. Found by a model tester on release 0.3.0.

**How it showed:** One large append failed for lack of heap. Five later appends returned, behind 40 MB of zeros, and the next opening failed.

**Cause:** The append raised the remembered size before it allocated its buffer, and undid that only for an `IOException`.

**Fix:** An append allocates its bytes and the next state first. The file is marked unusable until the change has completed or was undone, whatever is thrown. The Java client can now also continue with the intact records of a damaged log.

**Test:** The case. The conformance tests of `outbox-repair` now run for Java too.

**Cost:** None.
