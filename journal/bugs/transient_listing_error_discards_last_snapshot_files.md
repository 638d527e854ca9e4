# A transient listing error discarded the last snapshot files

Case: `transient_listing_error_discards_last_snapshot_files`. Found by a model developer, as a sibling of [the bug of the open chunk](transient_read_error_discards_last_open_chunk_copies.md).

**How it showed.** The only node had a damaged store, and its listing of `snapshots/` failed with `EIO` for 10 s. It replaced that directory with an empty one, and could not rebuild its store afterwards.

**Cause.** The only voter assumed that its store had all that the snapshot files hold. Other nodes accepted any ready peer, whose files nobody had read.

**Fix.** After `EIO` of a delta, a base or the listing, the directory is replaced only once a peer has verified its corresponding files.

**Test.** `node/TestUnreadableDeltaOrBaseStaysWithoutAVerifiedCopy`, `catchup/TestReplacementNeedsAnIntactBaseOfAPeer`, and the mutation `disks/snapshot-repair-needs-no-copy`.

**Cost.** A node without peers no longer repairs such an inode or listing if its `EIO` is permanent, as for `ledger/`. Another node stays closed while its peer reads the files. Errors that prove corruption are repaired as before.
