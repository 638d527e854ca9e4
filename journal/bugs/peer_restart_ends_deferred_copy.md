# A short restart of a peer ended a deferred copy

Case: `peer_restart_ends_deferred_copy`. Found by a model tester.

**How it showed.** The only holder of a chunk restarted for 2 s. The rebuilt node ended its copy and was ready, so the next wipe lost the chunk.

**Cause.** The 30 s counted from the start of the copy, and the readiness check did not wait for a silent member at all.

**Fix.** Both use one `SilenceTracker`, which times each peer from its first failed survey. Until the timeout, readiness takes that peer for a holder of every chunk.

**Test.** `tests/cases/02-last-copy/peer_restart_ends_deferred_copy.py`.

**Cost and limits.** While a member is down, a rebuilt node is ready only after it has read the archive, or after 30 s.
