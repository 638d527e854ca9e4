# Over a link with connection resets, a rebuild discarded its downloads and never ended

Case: `connection_resets_restart_rebuild`. A model tester found it on release 0.3.0.

**How it showed.** An empty node copied 17 MB over a link of 1 MB/s whose connections were reset every 6 s. In 80 s it received 76 MB, alternately from two peers, and was never ready. Without resets it needed 19 s.

**Cause.** A source was retried only after 32 MiB of complete files, since the wait assumed 64 MiB/s. The next peer has other files, so the downloads were deleted. A broken stream also lost up to 512 KiB, and a deferred chunk started again at its first byte.

**Fix.** The wait for a source also follows the time that its downloads took. A transfer that stored anything before it broke counts as progress, and every received byte is kept. A deferred chunk continues in ranges ([522](../decisions/522-keeping-and-leaving-a-source.md)).

**Test.** The case is now ready after 21 to 22 s and 20 MB. `TestCopyKeepsItsProgressAcrossBrokenConnections` and `TestDeferredChunkResumesAfterABrokenConnection` each have a mutation.

**Cost and limits.** A dead source behind a slow link is awaited for as long as its downloads took, from 3 s to 2 minutes, where the node used to change at once.
The repair of a damaged chunk still starts again after a reset. It relies on the source's verification of the whole file, which a read of ranges omits.
