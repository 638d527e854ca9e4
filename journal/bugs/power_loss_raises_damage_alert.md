# A power loss raised the alert for a damaged disk

**Found by** a model tester, in `tests/cases/09-disks/power_loss_raises_damage_alert.py`. It was a regression of the count of damage that a start corrects.

**How it showed.** After a power loss on ext4, the node logged "moved damaged records out of the ledger", and `ledgerkv_damage_found_total` was 1.

**Cause.** The unsynced end of the open chunk read as zeros, and only a file that ends within a record counted as torn.

**Fix.** Invalid bytes of an unsealed chunk that start or end with eight zeros are not counted. Recovery treats them as before.
To ignore everything after the store's flush point would also have hidden the inverted byte of `wal_damage_raises_no_alert`.

**Tests.** The case and `TestZerosAtTheEndOfTheOpenChunkAreNoDamage`.

**Cost.** A disk that zeroes the synced end of the open chunk raises no alert. A hole that starts within a record and is followed by written data still raises one.

A second reader found a gap: an inverted byte in an open chunk that also ends in zeros raises no alert.
