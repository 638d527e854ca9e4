# The copy of the old chunks stayed with a slow peer across connection resets

Case: `copy_of_old_chunks_keeps_slow_peer`. A model tester found it in the changes of [522](../decisions/522-keeping-and-leaving-a-source.md), before their release.

**How it showed.** One link fell to 100 kB/s, with a reset every 8 s. The copy had not ended after 40 s, although the other peer was fast.

**Cause.** A broken stream was the only reason to change the peer, and the resumption of a chunk hid it. The reads of missing records, one of which authenticates each copied chunk, also kept their peer until one failed.

**Fix.** A stream that breaks below 32 MiB/s is resumed only after every other peer has failed to send the chunk whole. After a read of missing records that takes a second, the next read asks the next peer, unless that has been about as slow or has failed. See [523](../decisions/523-judging-a-source-by-its-progress.md).

**Test.** The case ends after 9 s. `TestDeferredChunkResumesOnlyIfNoPeerSendsItWhole` and `TestDeferredReadsLeaveASlowPeerOnceAndKeepAnEqualOne` have a mutation each.

**Failed attempt.** With only the first change the case took 17 to 36 s, and failed once in ten runs. A log of the requests showed the reads of missing records.

**Cost and limits.** If every link is slow and breaks, each chunk first costs one broken stream per peer. The copy keeps a slow peer whose streams never break, as in release 0.3.0.
