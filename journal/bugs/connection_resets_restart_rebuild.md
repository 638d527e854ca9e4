# Over a link with connection resets, a rebuild discards its downloads and never ends (open)

Case: `connection_resets_restart_rebuild`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** node or client stall

**Trigger:** several faults, both ordinary. A node copies files (here: an empty disk, 17 MB of state) over a link of 1 MB/s whose connections are reset every 6 s. New connections succeed at once.

**Promise:** SITE-6 ("converges on any link that carries more than the live log") and STORE-12 (the copy resumes); "waits for a failed peer for 3 s to 2 minutes" (docs/internals/recovery.md#rebuild).

**Observed:** 3 of 3 runs failed. In 80 s the node received 76 MB, always "from offset 0", alternately from nodes 1 and 2, and was never ready. Both controls without resets were ready after 19 s. Release 0.2.0 fails too.

**Cause:** `shouldRetrySource` (internal/server/supervisor/catch_up.go:114) retries a source only after 32 MiB of complete, verified files, since it assumes 64 MiB/s. Below that, one reset makes `tryPeers` take the next peer, whose `retainDownloads` (internal/replication/catchup/store.go:49) deletes all files of the previous one. Partial files never count (staging.go:125).

**Elsewhere:** by the code, the size of the state does not matter: any link that fails before 32 MiB are verified blocks the copy. At the guide's spare bandwidth of about 4 MB/s and four parallel deltas, that is a reset every 8 to 30 s. `CopyDeferredChunk` (deferred.go) restarts a whole chunk after each failure.

**Fix hint:** retry the same source whenever the last attempt received bytes, and derive the wait from the measured rate.
