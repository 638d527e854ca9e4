# Two leads about the timing of tests

## TestS3ArchiveThatHangs

The test once read a pruned record with status 200 while the archive was paused ([143](../decisions/143-seeds-and-promises-after-the-speed-work.md)). The answer was correct, and came from the cache.

The test reads from node 3, which as the highest ID also scrubs the archive. To authenticate the second chunk, `checkPreviousRecord` reads the last record of the first.
If pruning has preceded the scrub, that read goes through the archive's reader, and caches the first chunk's data.

A model developer logged the callers of `Reader.OpenChunk` in the parent of commit 0e06eba6. With a wait of 20 s before the pause, 1 of 4 runs gave 200,
and it was the only one in which the scrubber had opened the first chunk. Without the wait, 11 of 11 runs gave 503.

A second cause showed at a load average above 100, as status 504. Since reads end at their `timeout`, the default of 10 s could pass before the test's writes had ended and it had stopped the node.
The read now has `timeout=60s`, so only the shutdown or the archive's 15 s can end it, as in commit 1ef112a. The assertions are unchanged.

Commit 0e06eba6 restarts the node after the pause, which removes this cause. Today's test passed 12 of 12 runs on one core of a loaded machine.

## The duration of nginx_retry_reports_not_submitted

The product does not cause it. The script sleeps for 52.5 s in its 15 rounds, and its probes compete with 64 Python threads. On a loaded machine:

| Build | With kills | Control |
|---|---|---|
| 7ca4e594 | 99 s | 46 s |
| 1ef112a | 89 s | 47 s |

Each figure is one run. In five timed restarts, the node was ready after 0.2 to 1.1 s.
