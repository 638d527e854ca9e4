# Leases at every voter

**Problem.** [271](271-the-voters-hash-of-a-large-state.md) left one fault: while the voters hash a base, they delete the deltas that the receiver copies afterwards. It then marks its store as unconfirmed and compares a second whole state.
`TestVotersConfirmEveryFileOfARebuildThatOutlastsTheirRetention` shows it with a simulated clock: the hash takes 400 s, the voters write 100 deltas meanwhile and keep no spare one, and 88 files lacked a majority.

| Option | Verdict |
|---|---|
| The receiver copies and confirms each new delta while it waits | A restarted receiver confirms its downloads again, when the voters no longer have them, so it would need a durable record of confirmations. It must also do this during the copy, its own hash and every later round. Not built |
| The voters store the hash of each delta during a job | A new file format, a hash of every delta on every voter, and nothing for voters of 0.2.0. The job also ends before the later rounds. Not built |
| A chain of delta hashes in the flush point | A change of replicated state, for the next cluster version at the earliest |
| More spare deltas | It moves the limit, and costs space at all times |
| **The receiver holds the source's kind of lease at every peer** | Chosen. No new message or format, so it works with peers of 0.2.0. Leases already outlast a restart, expire, and end when a disk fills |

**Cost.** Each peer keeps the deltas of the rebuild, as the source did: about 9 MB/s at full load with random values, or 14 GB in 26 minutes. The voters already kept the base for their hash.
In return, a receiver whose source fails finds the same base at the next peer, so the voters' hashes stay valid.

**Five more ways to the second comparison,** found by the test's restarts and by reading. Each has a mutation.

| Cause | Change |
|---|---|
| A lease outlasts one restart per renewal, and renewals were 15 s apart | The receiver renews each second, by an empty read. An inventory of 200 GB lists 2,700 files |
| A restarted receiver released the lease of each peer that was not its source | It keeps them |
| A hash ends 30 s after the last request, and could not start again, although the lease still kept its base | It starts from the leased base. A voter of 0.2.0 cannot |
| A voter that had not yet written the source's newest delta answered "not retained", which ended the wait at once | It answers 503, and is awaited like an absent voter |
| Among the deltas, only the first outage of a voter was awaited | Each file with a majority renews the 5 s |

**Not fixed.** The wait for an absent voter is still 5 s, because the cluster may need the receiver for its majority. With five nodes one voter may be away for any time, and with three none.
The source may also list its oldest base in the moment between the others' deletion of it and its own. Both end in the second comparison, which needs no deltas, and so ends under load too.
With sites, a restarted receiver first asks whether a peer of its site is a source, and that query ends its lease there. This follows from the code, and may repeat the copy.
