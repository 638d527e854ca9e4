# A truncated last chunk of the archive raised no alarm

No case script. A lead that a model tester saw once.

**How it showed.** `status` exited 0 and a restore failed. The test reproduces the missing alarm.

**Cause.** The comparison of the end passed over a chunk with a damaged trailer, and the inspection accepts any size above a small minimum.

**Fix.** The comparison raises the alarm for each chunk that it passes over, which also lowers `restorable_version`.

**Test.** `archive/TestTruncatedLastChunkRaisesAnAlarm`. Mutation: `last-copy/pass-over-a-truncated-chunk`.

**Cost.** None.
