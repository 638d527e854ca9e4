# A cluster with a round trip above 500 ms recovered slowly

Case: `long_path_recovers_slowly`. Found by a model tester ([360](../decisions/360-second-test-of-release-0.3.0.md)). No answer was wrong.

**How it showed.** At a round trip of 600 ms, a new leader needed 7.1 round trips for a stream of 200 KB, against 2.1 at 400 ms. The p99 wait with a leader kill was 11 to 17 s instead of 7 s.

**Cause.** [Change A of 345](../decisions/345-commits-behind-a-shared-queue.md) took any minimum round trip of 500 ms for a queue, and started such a link with a window of 8 KiB.

**Fix.** A queue forms and varies, so the minimum is now suspect only if an earlier round trip to that peer was a quarter shorter. The stream takes 2.1 round trips. The leader kill was not timed again.

**Test.** `TestPathThatWasAlwaysLongStartsWithTheDefaultWindow`. `TestLongPathIsLimitedOnceItIsSaturated` covers a node that starts behind a steady queue.

**Cost.** Such a node sends up to 128 KiB per link before it has measured the rate. A path that grows by a third to over 500 ms while both ends run still starts from 8 KiB.
