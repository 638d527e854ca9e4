# 531. Takeovers of uploads in an overload

**Problem.** In the first run of [530](530-every-byte-of-a-handoff.md), all five nodes compressed, wrote and read back the same chunks and increments, for about 30 s. Uploads took 8% of all CPU samples, against 2% in a calm run.
The uploader was late because the disk and the processors were overloaded. The others [took over](119-the-bound-on-the-archives-lag.md), and a directory refuses a duplicate only after it has been written and synced. The overload thus fed itself.
The late uploader also stored 47 to 53 MB of a sealed chunk as an increment, beside the upload of that chunk.

| Option | Verdict |
|---|---|
| Later takeovers, or only by one member | Rejected. The bound on the lag needs them when two members are slow |
| Take over only if this node's own disk is fast | Rejected. It does not see a slow archive, and a busy member may be the only one that works |
| Check the location during an upload | Tried, and dropped before any run. It takes about eight round trips under a lock, which would halve the throughput to a remote archive |
| **End an upload once its records are archived** | Chosen. A goroutine asks for the chunk's size twice per poll interval, and the upload also uses what the node's other tasks have seen. The takeovers stay as they are |
| Leave more than half of a sealed chunk to its upload | Chosen at first, from 8 MiB on, and undone in [533](533-increments-do-not-wait-for-a-chunk.md). The figures below include it |

An upload also releases each page of its buffer once it is sent, so that the next one can fill it.

## Measured

One overloaded run each on a busy machine, for all changes together. The figures are bytes per handoff and replica.

| | Before | After | Without duplicates |
|---|---|---|---|
| Read and sent for chunks | 323 | 237 | 202 |
| Read, sent and read back for increments, with the inspections | 442 | 381 | About 400 |
| Members that took over in the first 40 s | 4 | 2 | 0 |

The two overloads differed, so this is weak evidence, and no effect on the commit wait was shown. `TestUploadEndsOnceAnotherMemberHasStoredItsChunk` shows the mechanism.

**Cost.** An upload of more than 4 MiB makes up to four small requests a second.

**Left.** A late uploader can still alternate between an increment of a nearly full chunk and that chunk, because the read-back of one increment delays the next. Ending the read-back once the chunk exists would break that cycle. I kept the check.
