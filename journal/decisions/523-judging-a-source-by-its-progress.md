# 523. Judging a source by its progress

**Problem.** The rules of [522](522-keeping-and-leaving-a-source.md) caused four stalls. A receiver [waited for a dead source of records](../bugs/catch_up_waits_for_dead_source_of_records.md), kept a slow source with resets for its [files](../bugs/connection_resets_keep_rebuild_on_slow_source.md) and its [old chunks](../bugs/copy_of_old_chunks_keeps_slow_peer.md), and [alternated between links with bursts](../bugs/rebuild_alternates_between_burstable_links.md).

Only the chosen options were built and run.

| Question | Option | Verdict |
|---|---|---|
| A broken stream of records | One retry after progress | A silent source would cost a second timeout, and the retry saves nothing |
| | **Change the peer at once** | Chosen |
| Which delays lower a source's rate | All of them | A restart of 5 s would discard a long copy for an equally slow peer |
| | **The first after any progress** | Chosen. The worth of the downloads decides a longer outage |
| Bursts | One change per peer | A receiver could not return from a source that becomes far slower |
| | A window that doubles at each change | The downloads would still be discarded, at longer intervals |
| | **Five probes, and the remembered rate of each former source** | Chosen. Each return needs a present rate of a quarter of the remembered one, so no cycle exists. A peer that could not replace a source has the rate 0, which replaces the list of such peers |
| A broken chunk | Continue it with another peer's ranges | No peer verifies a range, so one damaged copy would spoil every attempt |
| | Change the peer after the chunk | A large chunk would take minutes over the slow link first |
| | **Ask the other peers, and then resume with the one that sent most** | Chosen. It needs no state between chunks |
| A slow read of missing records | Ask the next peer after each | Between slow peers every long read would mix both copies, so damage in either would fail it |
| | **Ask the next peer unless its remembered rate is about as low** | Chosen |

Two of the tester's leads are fixed too. A file that is invalid twice ends the renewal of the wait by partial downloads. Damage that the store finds in a delta voids the earlier verifications of the downloads.

**Gain.** The "before" column has the tester's runs. The machine was busy in both.

| Case | Before | After |
|---|---|---|
| A commit after the death of a source of records | 31 to 42 s | 6 s |
| A slow source with resets | Over 45 s | 6 s |
| Links with bursts | Over 75 s | 25 s |
| Old chunks from a slow peer with resets | Over 40 s | 9 s |

**Cost.** A change of the source follows five times as many probed bytes. Each bug's file has its limits.
