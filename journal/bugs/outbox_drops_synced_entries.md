# An outbox silently dropped synced entries (K9)

It had no script. Journal 138 admitted it, and a model tester listed it as a bug.

**How it showed.** A log that was truncated at a line end opened without its last entries. So did a damaged last append, if a power loss had reverted the sync marker.

**Cause.** The marker was compared only with a damaged tail, so that a live backup would open, and it was not synced.

**Fix.** Every open compares the log with the marker, including a log from before a compaction. The marker is synced after each sync of the log.

**Test.** `tests/TestConformanceOfOutboxWithMissingRecords`, and `TestConformanceOfOutboxMarkerSync`, which counts the syncs with strace; no power loss was simulated. Mutation: `outcomes/truncated-outbox-opens`. The fixture `restoreOutbox` now removes the later log's marker.

**Cost.** A handoff takes four syncs instead of two. An older log beside a newer marker opens only after the marker is deleted.
