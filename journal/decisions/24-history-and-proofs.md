# History and proofs without an index

## Problem

A cluster writes about 1 TB of ledger a day. Key history, reads as of a transaction and receipts must cost what the answer
costs, and neither memory nor start-up time may grow with the ledger. The target for the newest 100 entries is a p99 of 20 ms.

All times below are from a shared 32 vCPU machine with a load average of 30 to 140. They show proportions, and are not results.

## Reading one record

`ReadFrames` opens the file, reads the trailer, allocates 64 KiB and checks the checksum of up to 63 frames that it then
discards, for every call. `RecordReader` keeps the last chunk open, reads two index entries and then the block as one range into a
pooled buffer, and skips frames by length. It checks the checksum and the version of the frame that it returns, so a damaged
length cannot produce a wrong record; a test flips every byte of a chunk. `ReadFrames` was not timed for this use.

`go test ./internal/chunkstore -run '^$' -bench Lookups`, 2.5 million records of 400 bytes in 16 chunks:

| Operation | Mean |
|---|---|
| 100 records spread over the ledger, in the page cache | 0.94 ms |
| The same after evicting the files | 33 ms |
| Inclusion proof of a random record | 2.3 ms |

The cold page misses the target on this busy disk. The links form a chain, so its 200 reads (index entry, block) cannot overlap.
An index from key to versions would allow parallel reads, but costs a row per write in the store, on the commit path. Not built.

Through HTTP, `bench --local --rate 5000 --terminals 500 --keys 2000 --duration 8s --history-rate 500`, pages of 100 entries,
about 200 per run: p50 3.1, 3.8 and 4.0 ms; p99 8.1, 17.3 and 13.4 ms. The commit wait's p99 in the same runs was 13 to 17 ms.

## Finding the start of a page

| Option | Cost |
|---|---|
| Follow the links from the newest write for every page | Quadratic in the number of pages |
| An opaque cursor that holds the next version | Constant, but the contract has `before`, and `as_of` still needs the walk |
| Read the record that `before` names and take its link | Constant for paging; any other ID needs the walk |
| That, and then alternate one link with one block backwards from the ID (chosen) | At most twice the cheaper of the two searches |

The walk alone is hopeless for a popular key: under Zipf 0.99 the first container takes about 6% of all writes, so an hour back
is millions of links. The backward scan finds such a key in its first block, and the walk finds a rare key in a few links. For a
key with a constant share f of the writes and a distance of D versions, the costs are fD and 1/(64f), so the worst is the square
root of D/64: 6,400 steps for a day. A key that was idle before the ID and popular after it defeats both; the timeout bounds that.

A timeout in the middle of a page returns the entries so far with `has_more`. Otherwise a slow archive would fail the same page forever.

## Two orderings that a test would rarely show

- The apply stage updates the store before the chunks, so the store can name a version that the chunks lack. Readers wait for it
  with a session read whose term is the maximum, which needed no new code in the replica.
- The loop completes a read before it publishes the status of that round. A consistency proof could therefore carry an older
  checkpoint than the linearizable wait promised, and an auditor would see a truncated ledger. A second, trivial read orders them.

## Proofs

A proof needs up to two hashes per level. Computing each from its own chunk would open old chunks for the left siblings, so even a
fresh receipt would need the archive. Instead, one cursor moves forwards: the compact range before the record gives all left
siblings, the right siblings ascend, and the compact range at the checkpoint gives the rest. It reads no chunk before the record.
Proofs equal those of transparency-dev/merkle's reference tree, and open at most 14 of more than 280 chunks in a test.

A receipt uses the newest checkpoint. The first one that covers the record would give a shorter proof from one or two chunks,
but finding it needs a scan, and a recent checkpoint is easier to compare with a kept one.

A receipt has no decoded copy of the record, and its parser refuses unknown fields: a reader would believe text that the proof
does not cover. The node checks each inclusion proof before it sends it, because the client may verify it only years later.

A writer without the right to read gets no receipt of its own transaction. The record holds the hash of each replaced value,
from which a short value can be guessed.

## Wrong guesses

The test for truncation first restored the old disk of a one-node cluster and waited forever: the witness file revealed the old
disk, and the node refused to serve. The test now also removes that file, as a reboot does.

The test that a history read starts the repair of a missing chunk also passed with that wiring removed: the scrubber's first pass
found the damage. It now waits for that pass before it removes the file, and fails without the wiring.
