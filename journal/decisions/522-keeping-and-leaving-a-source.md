# 522. Keeping and leaving a source

**Problem.** A receiver [left a good source at each reset](../bugs/connection_resets_restart_rebuild.md), and [kept a slow one without end](../bugs/rebuild_keeps_slow_source.md). Each peer holds its base in different files, so a change discards the downloads.

| Question | Option | Verdict |
|---|---|---|
| When to retry | Whenever bytes arrived | A peer that sends an invalid file would be retried without end |
| | **While a broken transfer has stored something, and otherwise for as long as the downloads took** | Chosen. An invalid file resets that time |
| When to leave | Below the ledger's growth | An idle cluster would keep 100 kB/s for 200 GB. If the receiver's own link is the limit, it would discard its downloads at every peer in turn |
| | Copy from all peers at once | Only deltas could be shared, and each file's source is a vote |
| | **When a probe of another peer is four times as fast, and repays the loss twice** | Chosen. Only time spent waiting for the peer counts, so a slow disk of the receiver changes nothing |

The rate is averaged over the time that the downloads would take again, from 5 s to 2 minutes, so a brief stall of the source does not discard a long copy.

**Gain.** On a busy machine, the case with resets was ready after 21 to 22 s in six runs, and the case with a slow source after 8 to 10 s in the five of six runs that began with the slow peer. Neither ended before.

**Cost.** The probes, and a longer wait for a dead source behind a slow link.
