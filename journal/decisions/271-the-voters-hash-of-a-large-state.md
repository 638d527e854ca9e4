# The voters' hash of a large state

**Problem.** In the [first full-size run](270-five-nodes-at-full-size.md), the wiped node was current after 13 minutes, but did not serve, and began to hash another whole state with the voters.
A voter hashes a base for a rebuild at 64 to 200 MiB/s, which takes 16 to 50 minutes at 200 GB, and retains that base for about one. Only an export's hash kept links and a cursor, so each
voter that restarted could never confirm the copy. The second comparison would have been lost in the same way. With 16 million keys the hash ends before its base expires, so no local run had shown it.

The receiver also waited for an absent voter only once per catch-up, so the second restart of a hashing voter could make it give up.

| Option | Verdict |
|---|---|
| Keep the links, and start the parallel pass again | No progress while a voter restarts more often than every 16 minutes |
| A cursor for the parallel pass | Its 32 parts take minutes each at this size, so it needs finer parts and a second kind of cursor. Not built |
| **Every job uses the export's sequential, resumable pass** | Chosen. It removes the restart of a scrub's job in parallel |

The receiver now waits 5 s for an absent voter after each poll in which a hash was pending.

**Result.** In the second run, the two hashing voters were killed three times and once, and continued. They confirmed the base after 26 minutes.

**The next fault, not fixed.** The receiver then copied the deltas of those minutes. Only the source's lease had kept them all; the other voters had 216 spare deltas, or six minutes of load.
The receiver marked its store as unconfirmed at the first of them, and began the second comparison after all. That one now survives restarts of the voters, but its end was not awaited.
With random values the spare deltas cover about 23 minutes, which a rebuild under load also exceeds. Either the voters should keep the deltas or their hashes for as long as the receiver's job lasts,
or the receiver should copy and confirm each new delta while it waits. The latter also shortens the catch-up afterwards, and needs no space on the voters.

**Cost.** On an idle node the parallel pass reached its limit of 210 MB/s, and the sequential one 135 to 210, depending on the steal time, with padded values and 60 to 130 runs. Under load it had about 75 to 110. With random values on a slow disk, one reader may fall further short; that was not measured.

**Still slow.** The voters' hash takes longer than the copy would even with random values, which is 9 minutes at 384 MiB/s. The receiver hashes its copy only after the last file, at three times the rate of the copy,
which took 10 minutes here because the tables were compressed 13 times. A voter that is hashing for an export also refuses to retain the base as a reserve, so it cannot replace a voter that fails for good.
