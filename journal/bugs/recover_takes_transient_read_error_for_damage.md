# `recover` took one transient read error for damage

Case: `recover_takes_transient_read_error_for_damage`. Suspected by a model tester who read the code, and reproduced by a model developer.

**How it showed.** After one EIO at an intact block of a log, `recover` succeeded without the acknowledged write in that block. With a [lagging survivor](recover_takes_lagging_log_for_hidden_end.md) it needed no `--accept-loss`.

**Cause.** Only the reads of a location were repeated before they counted as damage.

**Fix.** A read of a survivor's segments, `MANIFEST`, chunks or `identity.json` is repeated for 4 s after EIO. Once that has failed in a file, its later reads are repeated once, without a delay. The search for its newest delta is repeated for 4 s too, since a failure hid records that only that delta showed. The reads that rebuild a survivor's store, which only `--accept-unsigned-state` does, are not repeated.

**Test.** `backup/TestOnlyAPersistentReadErrorIsDamageOfALog`, `backup/TestTransientReadErrorHidesNoFlushedRecord`, `backup/TestTransientReadErrorIsNoDamageOfAChunk`, `backup/TestTransientReadErrorIsNoDamageOfTheIdentity`, and the mutation `restore-source/survivor-read-not-repeated`.

**Cost.** 4 to 8 s for each file with an unreadable block.
