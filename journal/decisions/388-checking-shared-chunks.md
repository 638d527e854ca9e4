# 388. Checking the chunks that a restore shares

**Problem.** A restore left chunks in the parent's archive after comparing [only their sizes](../bugs/restore_shares_altered_archived_chunk.md), or [not even their names](../bugs/restore_misses_lost_chunk_before_newest_256.md).

| Option | Verdict |
|---|---|
| Warn that the bytes are unchecked | The operator deletes the backup with the intact chunk all the same |
| Read only the chunks that another source has | It would still pass an altered chunk among the newest 256, for which the manual vouches |
| **Read each checked chunk, and list the rest** | Chosen |
| Read everything, also if the archive is the only source | A restore after a year at full load would take days, and could repair nothing |

**Cost.** A restore from a backup into the parent's archive reads that archive. A restore from the archive alone reads 256 chunks, which is 16 GiB before compression at the default size, and makes one listing request for each 1,000 chunks.
That listing follows the ledger's age, and `TestCostOfOperationsGrowsLogarithmicallyWithAge` now allows exactly one such listing: no method finds a missing name without examining every name.
