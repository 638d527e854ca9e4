# A rebuilt node copied chunks for a second that no peer holds

Found because the mutation `last-copy/skip-without-reading-the-archive` survived. Nothing was lost, and the cost was one second of needless copying.

**Cause.** A replica that has just opened refuses a linearizable read at once, because it is recovering. The first survey of the deferred copy therefore used outdated declarations, omitted nothing, and stayed in force for a second.
The ledger of the mutation's test was so small that this second copied all of it, so the archive was never consulted. The mutation now runs `TestSlowRebuildKeepsTheChunkThatTheArchiveHasLost`, whose links are too slow for that.

**Fix.** The copy waits up to 3 s for a current replica and for the first inspection of the archive before its first survey. The copy and the readiness check share their reads of the archive, and each decision of the copy discards them.

**Wrong guesses.** I expected the shared reads to bring `TestArchiveReadsBesideADeadVoterDoNotGrowWithTheLedger` within its limit of twice the held bytes. It still failed in two of four runs.
A trace of the requests showed why. One pass costs about 2.3 times the bytes of a 256 KiB chunk, in seven requests: the chunk itself, its first and last 64 KiB for the proof of its predecessor, and its last block for the header of its successor.
With the default 64 MiB chunks that overhead is under 1%. The counters also include the first burst of the scrub. The old limit had held only because the needless copy took most of the range from the peers,
and it failed once under load even so. The test now derives its limit from those costs. A read of the whole archive exceeds it.

I had also blamed this bug for the case `restarts_prevent_pruning`, which missed its setup in seven of nine runs. With the fix it missed it in seven of twelve.
Its rebuilt node had a retention of four chunks and a ledger of three, so it rightly copied them all, and the setup only ever saw the moment before that copy had ended.
That node now has a retention of 0. The case then passed six of six runs, and failed both runs on commit 1ef112a, where its bug was found.
