# An interrupt of a flush makes the Java outbox refuse all appends (open)

Case: `interrupt_makes_java_outbox_unusable`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** plain use, in a narrow window. The log has at least 1 MiB. The sending thread is interrupted, as by `Future.cancel(true)`, while the handler has the last pending result.

**Promise:** JAVA-1 ("an interrupt cancels a call"; threads can share it) and JAVA-5.

**Observed:** the next append, from a thread that nobody interrupted, threw "outbox.log is closed, or a change of it failed, so the outbox must be opened again", in 3 of 3 runs. The control, without the interrupt, passed. The backlog had committed. New scans are refused until the program reopens the outbox.

**Cause:** java/src/main/java/example/hubbard/ledgerkv/OutboxLog.java:80 compacts on the interrupted thread, and ignores the failure. OutboxFile.java:158 clears `isUsable` and renames the file. `recoverFile` then fails, because Okio's source (line 79) and the `FileChannel` of `syncDirectory` (line 105) both react to the interrupt. The class uses `RandomAccessFile` elsewhere for exactly that reason.

**Elsewhere:** from reading, `readRecords` (line 135) makes an interrupted flush throw `InterruptedIOException` instead of `canceled`, and `MembersFile` uses interruptible channels.

**Fix hint:** avoid interruptible I/O in `replaceFile`, or repeat `recoverFile` with the flag cleared and restore the flag afterwards.
