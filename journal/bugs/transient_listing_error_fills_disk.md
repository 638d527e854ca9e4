# A transient listing error fills the disk with a second ledger

Case: `transient_listing_error_fills_disk`. Found by a model tester.

**How it showed.** Listings of `ledger/` failed with `EIO` for 10 s on one node, whose disk had 250 MiB of 800 MiB free. After a restart without errors, it copied 62 of 107 chunks and answered `disk is full`. The build before b2c9199b passes.

**Cause.** `ReplaceDamagedDirectory` (`internal/base/iofault/metadata.go:73`) leaves the intact chunks in `ledger.unreadable-TIME/`. Nothing links them back, and `listRetainers` (`internal/server/node/retained_files.go:92`) does not include that directory. `docs/internals/recovery.md` permits its deletion only once the node is ready.

**Fix.** Only an error that proves corruption replaces `ledger/`. After `EIO`, the node answers recovery queries and waits until the directory is readable.

**Test.** The required case `transient_listing_error_discards_last_chunk_copies`, and the case `transient_listing_error_fills_disk`.

**Cost.** A lasting `EIO` of that metadata needs a new disk, as it did before b2c9199b.
