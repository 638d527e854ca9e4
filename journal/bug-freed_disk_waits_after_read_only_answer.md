# A freed disk waited for its peers after a read-only answer

**Found by** a model tester, in `tests/cases/04-elections/freed_disk_waits_after_read_only_answer.py`. It was a regression of the answers from a full disk without a reserve.

**How it showed.** Of five nodes, one was down, one had rebooted and one had a full disk. After that disk was freed, its node started a recovery query, and no write committed.

**Cause.** The read-only responder revoked the sync marker when it opened, also for a log request or the first phase of a recovery query, which register nothing.

**Fix.** It revokes the marker before it answers a probe that registers an incarnation or shows that the disk is outdated.

**Tests.** The case and `TestReadOnlyAnswerWithoutRegistrationKeepsTheSyncMarker`.

**What remains.** A node that has answered a registration without storing it must still query its peers after its disk is freed.
