# Archiving: who uploads, what is trusted, and the client library

## Problem

A cluster writes 1 TB of ledger a day on five disks. Moving it to one shared store must not upload it five times, must
not lose the auditor's comparison of replicas, and must not let the store, which is now the only copy, change an answer.

## Decisions

The options in the last column were rejected by reasoning; none was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who uploads | The connected member with the lowest ID; others take over by rank after a wait, and keep uploading until they meet another node's work | The leader: it changes every few seconds. A hash of the name: in a backlog every node waits for a different one at each chunk. A Raft record per upload: it adds to the commit path and to the ledger |
| What may be uploaded | Only chunks under a majority-signed checkpoint, verified while they are hashed | Any sealed chunk: a diverged or rotten replica could claim a name for good |
| Comparing replicas | One signed attestation per node and chunk, about 12 KB for 64 MiB | Five copies. Unsigned hashes: the store's operator could write them |
| Authenticating a ranged read | A SHA-256 per 256 KiB segment in the attestation, so the archived chunk is a verified `io.ReaderAt` and all readers above it are unchanged | Frame CRCs: they stop no forgery. A Merkle path from the local tree: about ten more chunks opened per cold read. A local index of hashes: it grows with the ledger, and a rebuilt node would have to copy it |
| Finding the chunk of a version | Attestations are named by last version, so it is one listing with start-after and one GET. Chunks keep their local names | Chunks named by last version: a copy of the archive would be no ledger directory |
| When to verify before pruning | Each node reads the whole object right before it deletes its copy. At first it compares only attestation and size | Verifying at upload only: hours pass before the deletion. Reading twice: ten downloads per chunk and cluster, now six |
| A hanging store | Every call runs on a goroutine that its caller can abandon, 64 at most, with a 15 s stall timeout | Contexts alone: a hard NFS mount ignores them |
| Snapshot files | Content-addressed, reused by the node that uploaded the previous snapshot, uploaded from hard links | A pin: it would keep 12 MB/s of deltas for hours. Any node in turn: replicas' tables differ, so nothing is shared |
| Expiry against a concurrent upload | A file's name holds the version of the then newest snapshot; the last two such generations are spared | Locks in the store: they need expiry and clocks |
| An unmounted directory | Never created; and a node that has archived refuses a location without the ledger's `archive.json` | Creating it: the node would "archive" to its own disk and prune |

## Client library

| | Executable | Idle resident | Of which private |
|---|---|---|---|
| Without S3 (the two files replaced by stubs) | 45.2 MB | 30.1 MiB | 6.6 MiB |
| minio-go 7.4.1 | 49.4 MB | 32.4 MiB | 7.3 MiB |

One fresh node after 25 s, `CGO_ENABLED=0`, two processes each. aws-sdk-go-v2 could not be compared: the module proxy
refused one of its modules (`internal/v4a` 1.5.25, status 403). An `[archive]` section in use adds 0.5 MiB (one run).

From reading minio-go: `Core.PutObject` streams without a buffer; `MaxRetries` counts the first attempt;
`Core.ListObjectsV2` takes no context, so the iterator is used. Its metadata-service providers are not in the chain.

## SeaweedFS 4.18, by experiment

| Question | Result |
|---|---|
| PUT with `If-None-Match: *` on an existing key | 412, and the object stays |
| Three concurrent conditional PUTs of one key | Exactly one succeeds. The others wait for seconds; ten rounds of five writers exceeded 44 s |
| PUT whose signed `x-amz-content-sha256` is wrong | **Accepted.** I had planned to rely on it. The uploader now withholds the last bytes of content that does not match, and reads every object back |
| First writes after a start | They wait up to 15 s for volumes, which looked like a deadlock in the client. The test server writes until three PUTs succeed |

## Cost under load

`bench --local --nodes 3 --rate 3000 --terminals 200 --keys 5000 --value-size 1900 --snapshot-interval 1000 --duration 25s`
writes about the main job's 12 MB/s of ledger in 64 MiB chunks. It ran alternately without and with SeaweedFS,
`--local-retention 0` and a snapshot every 10 s, on a shared machine with a load average of 25 to 30:

| | p99, ms | Node CPU per transaction, µs |
|---|---|---|
| No archive | 14.2, 20.5 | 1,201, 1,245 |
| Archive | 12.0, 11.4 | 1,531, 1,440 |

Archiving kept up. The p99 differences are the machine's noise, and show only that there is no gross effect.
The main job on an isolated machine has not been measured with an archive.

## Found in review

- One failed request among a snapshot's thousands of files discarded the whole attempt. Each file now has five attempts.
- With no usable snapshot point, the snapshot task listed the archive every second.
- An HTTP client's error can wrap `io.EOF`, which the frame reader takes for the end of a chunk. A broken connection
  would have become "ledger truncated". Archive errors are now opaque in `chunkstore` and `audit`.
- `chaos --archive` at first never skipped a prefix, because 2 GiB of WAL let every wiped node replay the log.
  It now shortens the retention, which gives about 40 catch-ups a minute.
