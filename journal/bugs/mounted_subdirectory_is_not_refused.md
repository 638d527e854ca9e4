# A mounted subdirectory of the data directory was not refused

A model reported this as a lead, without a script.

**Cause.** Nothing checked the mounts before the first link or rename failed.

**Fix.** The start refuses `ledger/`, `store/` or `snapshots/` on another mount.

**Test.** `node/TestSubdirectoryOnAnotherMountIsRefused`.
