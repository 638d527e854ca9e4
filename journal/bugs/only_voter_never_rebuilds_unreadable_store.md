# The only voter never rebuilt an unreadable store

**Found by** a model tester, from the code.

**How it showed.** Each read of `store/MANIFEST` of a one-node cluster failed with EIO. The node waited indefinitely, although its snapshot files and its WAL held everything.

**Cause.** After a read error, only a peer counted as a source.

**Fix.** After 4 s, the only voter tries the local rebuild, which verifies its source before it changes a file. It refuses a WAL without entries, which would not show what the store holds.

**Test.** `tests/TestOnlyVoterRebuildsAnUnreadableStore`.

**Cost.** A read error that ends after more than 4 s may cause a rebuild that was not needed.
