# `recover` accepts the erased end of a log of an earlier release

Case: `recover_accepts_erased_end_of_old_log`. Found by a model tester, and reproduced by a model developer.

**How it showed.** A log of 0.1.0 or 0.2.0-dev was zeroed from the first block of an acknowledged write, or that release started after a reboot with an inverted byte in the write. `recover` succeeded without the write and without `--accept-loss`.

**Cause.** Those releases write no end marker, and erase an invalid last group without a record of it.

**Fix.** Partial. A write whose header remains is [now damage](recover_takes_zeroed_block_for_torn_write.md). A log without an end marker also needs the flag if it has records, and the survivor's ledger or newest delta has a later one.

**Why the rest is open.** An append changes only its own blocks in the data directory, and those of a new segment were zero. Zeroing them gives exactly the directory of a node that was killed before the write.
The start after a reboot zeroes the group's first block itself. For a write of one block, that is the directory of a node that rebooted without it. The other blocks of a longer write have no salt, so they equal the old content of a recycled segment.
The sync marker is outside the data directory, and a reboot deletes it. No reader of the directory can therefore tell these histories apart.

A current log had one such state, with zeros from the padding of a group with metadata. That part is [fixed](zeroed_wal_padding_hides_later_writes.md).

**Test.** `backup/TestLedgerRevealsTheLostEndOfALogWithoutEndMarkers` for the fixed part. The case is listed in `open_cases.txt`.

**Cost.** A node of an earlier release that stopped while its ledger was ahead of its log, as during a copy from a peer, needs the flag too.

**Rejected, not attempted.** Refusing every log without an end marker. Each recovery of an intact old cluster would need `--accept-loss`, which also accepts the losses that the command can detect.

**How it ended.** `recover` now fails and names `--accept-unmarked-log` if a log without an end marker may hold the only copy of a write; see [journal 165](../decisions/165-unmarked-logs.md). The case uses stored directories of 0.1.0 and passes. Tests: `backup/TestLogWithoutEndMarkerNeedsConsent`, `backup/TestConsentToAnUnmarkedLogAcceptsNoDetectedLoss`.
