# A rebuilt node never became ready beside peers of an earlier release

Case: `rebuild_never_ready_with_earlier_peer`. Found by a model tester.

**How it showed.** With an accepted loss or an archive outage, `/readyz` stayed at 503 during a rolling upgrade. An earlier fix had introduced this.

**Cause.** A peer of an earlier release does not say where its files start, and counted as a holder of every chunk.

**Fix.** Such a peer is not assumed to hold an accepted loss. If it serves its recent chunks but refuses the newest deferred one, it counts as pruned through that version.

**Test.** `tests/cases/02-last-copy/rebuild_never_ready_with_earlier_peer.py`.

**Cost and limits.** A file missing in the middle of such a peer looks like its start. If the archive hangs instead of failing, the probe times out and the node stays not ready until the archive answers.
