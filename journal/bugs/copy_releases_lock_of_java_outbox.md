# A backup copy released the Java outbox's lock, and a second instance then lost entries

Case: `copy_releases_lock_of_java_outbox`. Found by a model tester on release 0.3.0.

**How it showed:** A program copied the files of its open outbox. A second instance then opened the directory and appended, and the first overwrote that record. No call reported an error.

**Cause:** A process loses a POSIX lock when it closes any descriptor of the file. The outbox wrote at a remembered offset, and trusted a lock that it no longer had.

**Fix:** Before each change and after each append, the outbox takes the lock again, and compares the log's inode and size with its own. Appends use `O_APPEND`, so they overwrite nothing. Go and Python now respect the same lock ([decision 405](../decisions/405-ownership-of-the-java-outbox.md)).

**Test:** `TestJavaOutboxMatchesAQueue` and `TestConformanceOfOutboxLocksBetweenClients`.

**Cost:** Four `fcntl` and two `stat` calls per append, beside its two syncs. They were not timed.

**Limits and rejected fixes:** A second instance can still open the directory between the copy and the first one's next change. The first then fails until it is opened again. The decision names one remaining race of a compaction.
