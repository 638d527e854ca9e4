# 386. What a removal must read

**Problem.** Two shortcuts bounded the cost of the check of copies, and each lost a last copy: [the declaration of a silent member](../bugs/removal_discards_old_disk_of_silent_voter.md), and [a member's earlier reads](../bugs/removal_trusts_earlier_reads_beyond_256_mib.md).

| Question | Option | Verdict |
|---|---|---|
| A silent member may have an old disk | Refuse only while the archive has an alarm | It misses damage that no node has read yet. Chosen for replacements, which run without an operator and must not follow the ledger's age ([171](171-held-versions.md)) |
| | Always require `--disk-lost` | Operators would pass it by habit, and it skips every check |
| | **Check the whole ledger** | Chosen for `member remove`. No other design can be exact, because the other members' state is the same whether or not the old disk exists |
| Earlier reads | Never use them | A removal of more than a timeout's worth of chunks could never end |
| | Use those of the last hour | It only narrows the loss |
| | **Use those since the first attempt of the same removal** | Chosen. The request to a peer has their greatest age, so no clocks are compared |

**Cost.** The removal of an unreachable member without `--disk-lost` reads the whole archive, which decision 171 estimated at eight days after a year at full load. Saved reads last a day, so such a cluster uses `member replace`, reconnects the member, or states that its disk is lost.
A rebuilt node's readiness waits for its peers to read their chunks, at up to 384 MiB/s.
The parameter `max_read_age_ms` is new and optional. Between this release and 0.3.0 every file is read at each attempt, so the removal from a large ledger may have to wait for the end of an upgrade.
