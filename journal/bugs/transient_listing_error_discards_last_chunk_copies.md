# A transient listing error discards the last intact copies of a chunk

Case: `transient_listing_error_discards_last_chunk_copies`. Found by a model tester.

**How it showed.** Node 3 had one inverted byte in a sealed chunk. Nodes 1 and 2 restarted while listings of `ledger/` failed with `EIO` for 10 s, and then restarted without errors. All three answered 503 for the 25 s of the check. The only intact copies were in `ledger.unreadable-TIME/`. The build before b2c9199b passes.

**Cause.** `hasReplacementSource` (`internal/server/node/repair_unreadable.go:108`) accepts a peer's store position as proof that the peer has every chunk. `linkAccessibleFiles` (`internal/base/iofault/metadata.go:97`) turns an unlistable directory into an empty one, and nothing reads the original again once it is listable.

**Fix.** Only an error that proves corruption replaces `ledger/`. After `EIO`, the node answers recovery queries and waits until the directory is readable.

**Test.** The required case `transient_listing_error_discards_last_chunk_copies`, and the case `transient_listing_error_fills_disk`.

**Cost.** A lasting `EIO` of that metadata needs a new disk, as it did before b2c9199b.
