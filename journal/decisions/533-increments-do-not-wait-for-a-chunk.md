# 533. Increments do not wait for a partly archived chunk

**Problem.** [531](531-takeovers-in-an-overload.md) left the rest of a sealed chunk to that chunk's upload, if it was more than half of the chunk. It assumed that the upload succeeds.
If the archive refuses the chunk, [confirmed records stay out of it](../bugs/refused_chunk_upload_stops_increments.md) that the earlier build stored.

| Option | Verdict |
|---|---|
| Wait only until an upload of the chunk has failed | Rejected. An upload that hangs has not failed, and a member that takes over knows nothing of another's failures |
| Wait only until the archive has stalled for some seconds | Rejected. The wait would come out of `max_lag`. In an overload, for which the rule was made, the archive has stalled by then anyway |
| **Undo the rule** | Chosen. Its own gain was never measured, and 531 showed no effect on the commit wait |

An upload still ends once its records are archived, which includes an increment whose chunk appears first.

**Cost.** A late uploader can again send most of a chunk twice at once, as release 0.3.0 does. The fall from 442 to 381 bytes of increments per handoff in 531 may be partly lost; I did not measure it again.

## The narrowed test

`TestUploadEndsOnceAnotherMemberHasStoredItsChunk` had been narrowed from the alarms and frames of all three nodes to those of one. That hid no fault: the strict form passes on the code before this change and after it, and it is restored.
It runs on a fake clock. With `-short` it still omits the earlier of its two triggers, which the run without `-short` covers.
