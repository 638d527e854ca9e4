# One corrupt inode fails every later backup to its directory (open)

Case: `backup_never_repairs_corrupt_inode`, which is **open**. Found by a model tester.

**How it shows.** After the inode of a stored chunk is zeroed on ext4, each `backup` fails, and the location stays unrestorable. No run reports a false success.

**Cause.** The lookup of the name fails. On the case's image, `unlink`, `rename` from the name, `rename` onto it, `link` onto it and `open` with `O_TRUNC` each gave EUCLEAN. The name cannot be used again in that directory while the file system is mounted.

**Rejected designs.** Neither was implemented.

- The parent directory can be renamed, so it could be exchanged for one with hard links to the other objects. Runs may overlap and have no lock: an object that another run stores between the links and the exchange would vanish after that run had succeeded.
- A replacement under a second name changes the format. Earlier releases would not find it, although the backup had succeeded.

**Change.** The error [names the cause and the remedy](backup_names_no_remedy_for_corrupt_inode.md). After `e2fsck`, the next run copies the chunk again, and the location is restorable.

**Cost.** None.
