# 442. The sync marker validates `undisclosed`

**Problem.** [A client of 0.3.0 can show a result and leave the log unchanged](../bugs/refusal_seen_by_previous_client_executes_after_promotion.md). But each of them overwrites and syncs `outbox.synced` when it opens the directory.

| Option | Verdict |
|---|---|
| A new format version | No program could go back to 0.3.0 |
| Move `undisclosed` into the marker | A crash between the syncs of the log and the marker would void a new batch |
| Append a disclosure record at the opening | The opening would need space on a full disk |
| **A field `tracks_disclosure` in the marker, omitted until the next batch record once it was found missing beside an undisclosed batch** | Chosen. It adds no write or sync |

**What remains.** Release 0.3.0 ignores a failure to overwrite the marker. If that overwrite fails while the log's sync succeeds, the old field survives.
