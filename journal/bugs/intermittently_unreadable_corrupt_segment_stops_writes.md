# A corrupt WAL segment with intermittent read errors stopped writes

Case: `intermittently_unreadable_corrupt_segment_stops_writes`. Found by a model tester.

**How it showed.** A summarized segment had one inverted byte, and every second read of it failed with `EIO`. With one voter down and one lagging, no write committed for 45 s.

**Cause.** A poll that returned `ErrCorrupt` cancelled the drop of the segment, but supplied no entries. The first `EIO` then closed the replica.

**Fix.** Such a poll counts as a failed read. The drop still needs 4 s without a valid read, and a store that passes its verification.

**Tests.** The case, and `wal/TestCorruptSegmentIsDroppedAfterOneReadError` with the mutation `elections/corrupt-poll-cancels-drop`.

**Cost.** The segment is read up to 17 times before its drop.
