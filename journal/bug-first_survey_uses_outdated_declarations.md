# A rebuilt node copies chunks for a second that no peer holds (open)

Found because the mutation `last-copy/skip-without-reading-the-archive` survived. Nothing is lost, and the cost is one second of needless copying.

**Cause.** A replica that has just opened refuses a linearizable read at once, because it is recovering. The first survey of the deferred copy therefore uses outdated declarations, may omit nothing, and stays in force for a second.
The ledger of the mutation's test was so small that this second copied all of it, so the archive was never consulted. The mutation now runs `TestSlowRebuildKeepsTheChunkThatTheArchiveHasLost`, whose links are too slow for that.

`TestArchiveReadsBesideADeadVoterDoNotGrowWithTheLedger` failed once on a loaded machine, with 13.5 MB read where 6.8 MB are allowed. That node had copied from version 5,636 on, far below the declarations, which fits this cause.

The unchanged case `restarts_prevent_pruning` needs a rebuilt node that omits its archived chunks. It missed that setup in three of three attempts in CI, and in four of six further runs, where release 0.2.0 passed six of six.
It is listed as open until this bug is fixed, so CI runs it but does not depend on its result. I inferred the common cause from the node's status, and did not confirm it with the wait below.

**Tried and withdrawn.** A wait of up to 3 s for a current replica before the first survey ended the needless copy, and the mutation failed its former test in three of three runs.
But the test of the archive reads then exceeded its byte limit in four of eight runs. The copy and the readiness check each read the held range, and each read took about twice the range's bytes,
probably because authenticating a chunk of 256 KiB also fetches from its successor. The test's limit assumes one read of each chunk per pass, and holds today partly because the first second copies most of that range from the peers.

**Next step.** Let the two passes share their reads, and then add the wait.
