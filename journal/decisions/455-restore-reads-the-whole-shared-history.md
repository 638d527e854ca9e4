# 455. A restore reads the whole shared history

Under [decision 388](388-checking-shared-chunks.md), a restore from the archive alone exited 0 with [an altered old chunk](../bugs/restore_from_archive_shares_altered_old_chunk.md)
or [a lost attestation](../bugs/restore_from_archive_misses_lost_old_attestation.md). Exit status 0 must mean that the result is usable, but no operation's cost should follow the ledger's age. Only a read finds an altered byte, so one of the two must yield.

| Option | Verdict |
|---|---|
| List the attestations too | It finds the lost attestation, but not the altered chunk |
| Compare the store's checksums | A directory has none |
| Always read everything | After a year at full load, the cluster would be down for days without a choice |
| **Read everything, unless `--accept-unchecked-history` is given** | Chosen. Correctness is the default, and the flag gives the behavior of decision 388 with its warning |

**Cost.** `restore` and `recover` read the whole shared archive, as a full audit does. `TestCostOfOperationsGrowsLogarithmicallyWithAge` bounds a restore only with the flag.
