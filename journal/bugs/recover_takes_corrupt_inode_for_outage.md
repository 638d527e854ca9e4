# `recover` took a corrupt inode for an outage

Case: `recover_takes_corrupt_inode_for_outage`. Found by a model tester. A regression of the fix for [restore_on_full_disk_drops_revocations](restore_on_full_disk_drops_revocations.md).

**How it showed.** With a zeroed ext4 inode of a survivor's newest delta, every attempt failed, also with `--accept-loss`.

**Cause.** `iofault.IsDeviceError` lacked EUCLEAN, with which ext4, XFS and btrfs report corrupt metadata.

**Fix.** EUCLEAN is a device error, for the nodes too. Since no outage causes it or EBADMSG, `recover` also passes over such a lock file or
ledger directory, and a directory location lists such an object and reports it as unreadable.

**Test.** `iofault/TestCorruptInodeIsUnreadable`, and the case.

**Cost.** None.
