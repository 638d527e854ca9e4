# A freed disk waited for its peers after a read-only answer

**Found by** a model tester, in `tests/cases/04-elections/freed_disk_waits_after_read_only_answer.py`. It was a regression of the answers from a full disk without a reserve.

**How it showed.** Of five nodes, one was down, one had rebooted and one had a full disk. After that disk was freed, its node started a recovery query, and no write committed.

**Cause.** The read-only responder could store no registration, so it revoked the sync marker.

**Failed attempt.** Revoking the marker only for a probe that registers an incarnation left the case failing in 5 of 7 runs: the first reboot of the case sends such a probe.

**Fix.** The responder stores registrations in the sync marker, which is not on the full disk. The next start merges them into the WAL's metadata. Whatever erases them also erases
the proof that the disk is current, so the node then queries its peers as before. Its reports still count as those of a lost disk. The responder of an unreadable WAL does the same.

**Tests.** The case, `TestReadOnlyNodeKeepsARegistrationInItsSyncMarker`, `TestReadOnlyAnswerWithoutRegistrationKeepsTheSyncMarker` and `rejoin/TestSyncMarkerKeepsRegistrationsUntilTheNextSync`.
`TestNodeThatStoresNoRegistrationCountsAsLostAndQueriesItsPeers` required the query after a restart, and now requires it after a reboot.

**Cost.** A marker with registrations has format 2. An earlier release takes it for that of another boot, and queries its peers.
