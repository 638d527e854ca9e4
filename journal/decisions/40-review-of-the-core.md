# Review of the core after membership, archive and backup

One reading, by a model that wrote none of it, of the changes since b4c92e9 to consensus, rejoin, the replica, the WAL,
the store, catch-up, pruning and package `backup`.

## Fixed

Each test failed before its fix.

| Finding | Effect | Fix | Test |
|---|---|---|---|
| `recover` ranked survivors by their last record. A log that ends with a new leader's empty entry lost to a deposed leader's | It kept a write that a survivor had reported `invalid`. By reasoning, it could also drop a write of an earlier term that the new leader had just committed | Rank by the log's last term first, as an election does | `tests/TestRecoverDiscardsAWriteThatASurvivorReportedInvalid` |
| A closed replica dropped roster announcements. After an interrupted catch-up or the loss of its ledger, it opens only once a peer has helped | If its known peers had all been replaced meanwhile, the node waited for them for good | The node adopts the roster without a replica | `tests/TestClosedReplicaLearnsOfNewMembers` |
| A full disk stopped the archiver along with the replica | An archive outage fills every disk, so the cluster stayed down after the archive returned | Archive and prune from the newest delta's metadata, which needs no write. A reserve file supplies the space for the marker and for a torn chunk | `tests/TestFullDiskIsFreedByPruning` |
| `local_retention` (100 GiB) applied on a smaller disk too | The disk filled with chunks that were archived | It is ignored below twice the space at which a node resumes | The same test, with the default retention |

Rejected for the full disk, by reasoning: opening the store, which writes a MANIFEST; and remembering the last replica's
position, which a restart loses. A disk that the store or the WAL fills still needs an operator.

## A catch-up that dies after the skip

That node neither votes nor answers polls until it has finished. By argument, this cannot stop a majority for good. It
needs an open peer, not a leader, and a peer that polls also serves files. The skip ends at or before a committed
checkpoint and the source's oldest base, so every majority has a member that holds those entries, and that member never
skips them. The exception was the outdated member list above. The simulator has no archive, so no seed covers this.

## Left

From reading; none was reproduced.

| Finding | Why it stays |
|---|---|
| A replica that opens between a skip and the end of its catch-up could sign a pending membership record at a pruned version. The Apply stage would then read the archive, and an outage would end the process | It needs a crash between two deltas, with the skip between a membership record and its handover. A restart retries, and no answer is wrong |
| A skip detaches every local chunk, also those within `local_retention` | Reads of them go to the archive |
| A node counts a chunk as archived without reading it, if another's attestation and the size match. New members skip it. If that object differs or vanishes, and every node is replaced before it would have pruned the chunk, no copy remains | The uploader raises an alarm for an object that differs, and the scrub for one that vanishes, but possibly too late. Skipping only what the peer has pruned would close this, at the price of copying up to `local_retention` in each rebuild. Not measured. Afterwards every node was made to read the object before it counts it, which doubles the reads of the archive. An archive that loses a verified object is outside the fault model |
| A node attests a chunk in a directory archive that it finds by name, perhaps before the uploader has synced that directory | It needs the uploader and then the archive's machine to crash, on a file system that does not order the attestation's sync after the link |
| Nothing keeps the socket holder off the main thread, where `/proc/PID/fd` would show its descriptors | It was on another thread in all six processes sampled. Only monitoring would be wrong |
| `recover` reports `may_lose_writes` for any conflicting log, even if a later term proves those records uncommitted | It errs towards a warning |
| A catch-up that waits for compactions ignores its context | It delays a shutdown only |

## Suspected, and found sound by reading

| Suspicion | Why not |
|---|---|
| `Shrink` drops entries that Raft or a peer needs | It requires the last index to be a durable flush point with every apply confirmed, and rechecks that on the Log stage |
| A handover's note is replaced by a checkpoint before it is proposed | `proposedVersion` refuses earlier ones, and later ones need the handover applied |
| An announcement's empty append commits a wrong entry | Raft commits only on a matching term and index, and the sender has applied that position |
| Slow heartbeats make reads stale | ReadIndex uses no clock; the interval affects only when a cut-off leader steps down |
| A scan window hides a newer write | A page never passes the lowest `lastKey` of any memtable |
| Spare deltas confuse a rebuild or a staged snapshot | Both select deltas from their base's index |
| Threads inherit the socket holder's descriptor table | The Go runtime starts no thread from a locked one |

Not read: the archive's audit, receipts, and the node's security and watch services. Of the libraries, the behaviour of Raft,
Pebble and minio-go was judged from knowledge of their source, which was not read again.
