# 88. Review of the engine, expiry, compression and rejoin

This review is model-labelled. The reviewer wrote none of the code. It is mostly a reading, with a unit test for each suspicion. No fault below was reproduced on real processes.

## Faults that were fixed

Each test failed before its fix.

| Input | Result | Test |
|---|---|---|
| `accept_loss_through` beyond the last version, in a cluster with a deletion index. The soak sets that value | It became the tombstone horizon. Every replica refuses to apply such a record, and it is committed, so a restart does not help. The index now ignores the value, and checks each manifest before it submits it | `TestAcceptedLossBeyondTheLedgerIsIgnored` |
| A large text value, then one that barely compresses: random bytes with a few percent of zeros | The column kept splitting digits, and a segment took 66,594 bytes, above the reader's 65,600. The whole object was unreadable, and every upload would produce the same bytes. Such a column now uses the plain method | `TestBinaryContentAfterTextStaysWithinTheSegmentLimit` |
| A sequential read of a paged table with incompressible rows | Padding reset the readahead, so compactions, scans and scrubs made one system call per page, on a file without the kernel's readahead. A table of 2 MiB took 521 reads, and now takes 45 | `TestSequentialReadsSpanThePaddingBetweenBlocks` |

The compressor's tests had only text and uniformly random bytes, and the fault lay between the two. After the fix, 600 seeded chunks of mixed entropy decompressed exactly (one run).

## Suspicions that were wrong

| Suspicion | Why it does not hold |
|---|---|
| Concurrent steps, or a tier that changes its target in mid-sweep, reorder writes or uncover a deleted row | A merge into the bottom run marks all lower tiers busy and reads all their runs. No step reads its own tier's incoming run. The model test passes with the race detector |
| A power loss in the conversion leaves neither format | Pebble's files are removed only after the new manifest is durable |
| Pebble's iterator takes `ErrNotCached` for the end of a table | In v2.1.7 the two-level iterator keeps the error of a failed block, and the cursor returns it |
| `SSTables` lists L0 in key order, or 0.1.0 wrote range deletions or blob files | L0 is ordered by sequence number. Release 0.1.0 wrote neither |
| A table number is reused after the conversion, and the index of large rows answers for the old table | The table with the newest metadata row survives, and outputs have higher numbers than their inputs |
| A dropped expired row uncovers an older one that counts | An older tombstone has a lower version, and a client's expiry depends on its key alone |
| A prefetch window holds an entry from before `readIndex` | A window belongs to one task, which starts later. Its completion still carries the fence |
| A wrong leaf cache changes a record | The leaves must give the block's hash, and each returned frame is hashed again. Any mismatch repeats the read without the cache |
| `ForgottenClient` overflows a page or a row | No encoding adds to `expiredThrough` |
| A scan with `as_of`, or a restore's revocations, need tombstones | The scan follows only links to replaced values, and a revocation is a put |
| The automatic rejoin quorums are smaller than in 0.1.0 | They are the same. Only an operator's confirmation lowers one, and the m - 1 peers that store its incarnation meet the t + 1 of any later query |

One detection is weaker, as journal 76 says: an old copy of a disk that has rejoined on another host is now unverified on its first host, where 0.1.0 counted it as lost. It still needs a quorum.

## Changed tests

These are the changes from the engine's first commit on. Journals 82 and 83 have the earlier ones.

| Test | Judgement |
|---|---|
| `TestStalledFlushAndItsCompactionEndAtClose`, `TestFlushDelayGrowsWithEachSublevel` | Their replacement tested neither the store's wait nor `AbortStalledFlushes`. Restored as `TestFlushWaitsForBlockedCompactionsUntilItIsAborted` |
| `TestViewReleasesCompactedTablesWithoutAFlush`, `TestLookupsFailAfterAFailedRefresh` | Deleted without a replacement. Restored in `pebble_refresh_test.go`; a failed refresh now fails the ingest instead of the lookups |
| The simulator's `CheckInvariants` | It waits for timers that were due within the settling time, and checks the same; as strict |
| `auditWithArchive`, and the wait before an export | Both still require every transaction; as strict |
| `TestRestoreToAVersionStartsALinkedLedger` | The new message, and only once all peers are connected; as strict |
| The snapshot interval of the expiry tests, from 2 to 3 | The change avoided a real fault: with 2, a new ledger diverges at version 2. A separate commit has since made `init` refuse 2 |
| The rejoin search "3 nodes, site reboot" | Narrowed to one election term, since it did not finish; journal 76 says so |
| The simulator's `mayHaveExpired` | Accepts `request_expired` for a dated ID of any age. Only the new expiry seeds have such IDs, so they cannot detect an early expiry |
| All others | As strict as before |

## Left as it is

- An `accept_loss_through` within the ledger restarts the deletion index after that version, and discards intact runs. Removing the setting does not bring them back:
  a history that needs them fails with `history_unavailable`. A value beyond the ledger has that effect once the ledger passes it.
- An increment above 4 MiB that replaces none is not read back by its writer, so a fault of the encoder shows only at an inspection or in the chunk's read-back.
- A Go client whose clock is 30 days behind, but not before the forgotten range, gets `request_expired` for every write. With 0.1.0 it could write.
- Only the first tier delays ingests. Nothing slows writes while a lower tier is behind.

## Not reviewed

- Memory, descriptors and disk space at 200 GB were compared with the sizing table by arithmetic only. The space that bases and a scrub's view retain was not measured.
- The archive's pacing and takeover, `audit extract`, and the socket holder of journal 77 were not tested. The last two were not read.
