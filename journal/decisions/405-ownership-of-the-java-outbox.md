# 405. Ownership of the Java outbox

Java 8 has only POSIX locks. A process loses one when it closes any descriptor of the file, and `flock`, which Go and Python use, does not see it.

| Option | Result |
|---|---|
| `flock` or an open file description lock through JNI | It needs native code for each platform |
| A lock file that a backup cannot read, or one outside the directory | The backup fails, or the parent is not writable |
| A process ID in the marker | It means nothing across containers, and goes stale |
| A new inode at each opening, which fences the earlier owner | It copies the backlog, and fails on a full disk |
| **Renew the lock, and compare the inode and the size, before each change and after each append** | Chosen. An append that returns was on disk while its process had the lock and the log had no foreign byte |

Java must release a range before it can lock it again. The lock is thus two ranges, and only the second is renewed, so there is no gap unless a copy has released the first.
Go and Python also take an open file description lock on `outbox.synced`, or `flock` on macOS, where it conflicts with POSIX locks. That branch has not been run.

Two races remain, and both need a thread that closes `outbox.synced` between two system calls of another, and a second process that opens and appends before the next one.
In an append, the log then has two records with one sequence. The later append has failed, opening reports damage, and the repair keeps the earlier record.
In a compaction, the rename drops the second process's entry. No POSIX call renames conditionally. Neither race was reproduced.

The Java outbox also got the reserve and the repair of the other two. It still refuses the entries of release 0.2.0, which had no Java client.
