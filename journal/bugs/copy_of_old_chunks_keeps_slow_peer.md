# The copy of the old chunks stayed with a slow peer across connection resets

Case: `copy_of_old_chunks_keeps_slow_peer`. A model tester found it in the changes of [522](../decisions/522-keeping-and-leaving-a-source.md), before their release.

**How it showed.** One link fell to 100 kB/s, with a reset every 8 s. The copy had not ended after 40 s, although the other peer was fast.

**Cause.** A broken stream was the only reason to change the peer, and the resumption of a chunk hid it.

**Fix.** A stream that breaks below 32 MiB/s is resumed only after every other peer has failed to send the chunk whole. See [523](../decisions/523-judging-a-source-by-its-progress.md).

**Test.** The case ends after 17 to 25 s. `TestDeferredChunkResumesOnlyIfNoPeerSendsItWhole` has a mutation.

**Cost and limits.** If every link is slow and breaks, each chunk first costs one broken stream per peer. A slow peer whose streams never break is kept, as in release 0.3.0.
