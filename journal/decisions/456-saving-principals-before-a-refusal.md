# 456. Saving the principals before a refusal

A crash [brought a refused token back](../bugs/revoked_token_reads_status_after_crash.md) for status requests.

| Option | Verdict |
|---|---|
| Write the file while the change is applied | Every change would stall the commits for a write of the whole table |
| No pause between two writes | The window shrinks, but stays |
| Apply the log's uncertain changes after a restart | A rotation that never commits would keep the admin from the status, and a node on a full disk opens no log |
| **A 401 waits for the file** | Chosen. Only a refusal shows that the node has learned of the change |

**Cost.** Such a 401 takes up to 1 s longer. While refusals and changes coincide, the file is written once for each change at most, without the bound of 1 MiB/s.
