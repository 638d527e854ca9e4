# An outbox on an overlay stopped with outbox_copied after a reboot

Case `outbox_on_overlay_stops_after_reboot` (tests/cases/10-terminals). Found by a model tester of the clients.

**How it showed.** After the overlay was mounted again, both clients sent 0 of 3 entries, although nothing was copied.

**Cause.** A changed inode number of the directory counted as a copy. An overlay of two file systems without `xino` numbers directories in the order of their first use.

**Fix.** An entry also records the change time of `outbox.origin`, an empty file that is never written. It counts as copied only if both values differ. A copy gets a new change time even with `cp -a`, and the inode number covers a `chown -R`.

**Options that lost.** Leaving the decision to claims would let a copy execute twice through nodes of an earlier release, which make none. The inode number of a file is stable on an overlay, but not on FAT. Python cannot read a birth time on Linux.

**Test.** `tests/TestConformanceOfOutboxCopies`, with `renumbered-directory`, `changed-permissions` and `archive-copy`, for both clients.

**Cost.** One empty file, two syncs per opening, and 38 bytes per entry in a field that earlier clients ignore. On such an overlay, entries of an earlier client still stop after a reboot, as do entries whose directory has had both a `chown` and a reboot. FAT was not run; Linux reports its modification time as the change time, so a copy there that keeps times counts as a disk image.
