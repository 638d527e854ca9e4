# A standby with a full disk never pruned again

Case: `full_standby_never_prunes`. Found by a model tester on release 0.3.0.

**How it showed.** An outage of the archive filled the standby's disk. After the archive's return it kept 46 chunks under a retention of one, and served nothing (STORE-9).

**Cause.** Pruning ran only beside the rounds, two seconds after the files had opened. On a full disk they failed before that.

**Fix.** The node allocates the members' reserve, and waits for space with the members' code. Meanwhile it releases the reserve and prunes with the store closed.

**Test.** Only the case, which needs a mount. **Cost.** The reserve of one chunk and 4 MiB on a standby with an archive.
