# A backup copy releases the Java outbox's lock, and a second instance then loses entries (open)

Case: `copy_releases_lock_of_java_outbox`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** loss

**Trigger:** several steps, with no fault. A Java program copies the files of its own open outbox, as for a backup. A second instance of the program is later started on the same directory. Both append.

**Promise:** CLIENT-11 (one process holds the lock; each entry executes once), CLIENT-12 and JAVA-5. docs/reference/outbox.md provides for "a copy that was made while the outbox was open". java.md warns only about clients in other languages.

**Observed:** the second instance opened the directory, and its append returned. The first instance's next append overwrote that record. A later flush succeeded without an error, and the entry was never sent, in 3 of 3 runs. In the control, without the copy, the second instance got "cannot lock".

**Cause:** java/src/main/java/example/hubbard/ledgerkv/OutboxFile.java:58 takes a POSIX lock on `outbox.synced`, which the process loses when it closes any descriptor of that file. `OPEN_DIRECTORIES` guards only against a second `Outbox`. Appends write at a remembered offset, and never compare it with the file's size.

**Elsewhere:** from reading, any code in the process that reads the file does the same, such as a collector of diagnostics or a second class loader.

**Fix hint:** before each write, check that the log has the expected size and inode, and fail otherwise. Taking the lock again before each write would narrow the window. Document the limit.
