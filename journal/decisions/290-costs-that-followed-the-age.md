# Costs that followed the ledger's age

**Problem.** A year of a busy port has 4.4 million chunks. A model reviewer counted 407,117 requests for one `audit get` at 10,051 chunks, and 69,636 for a restore.
`TestCostOfOperationsGrowsLogarithmicallyWithAge` came first. It runs each operation against a counting S3 server at 400 and at 4,000 chunks, with a replaced member in each age.

| Operation | Before, at 400 and 4,000 chunks | After | Change |
|---|---|---|---|
| Export of 40 versions | 495 and 1,140 KiB | 343 and 319 KiB | Search for chunks |
| Export up to a time | 1,123 and 3,025 KiB | 535 and 558 KiB | Search for chunks |
| `audit get` of the first key | 2,058 and 12,969 requests | 138 and 150 | Signed snapshot |
| `audit members` | 1,294 and 12,267 | 98 and 110 | Signed snapshot |
| Restore into the old archive | 1,978 and 16,483 | 1,392 and 1,472 | Bounded check, and search for chunks |
| Scan as of the first version | 13,786 reads at 4,000 chunks | The same | None |

These are single runs. A wrong guess was that the ranged commands were already bounded: their request counts were, since one listing returns 1,000 names. Only the bytes showed that each listed the whole archive.

## Finding a chunk

| Option | Verdict |
|---|---|
| An index object with every chunk's name | Not built. Released archives lack it, and it is one more object to keep consistent |
| List from 2^27 versions before the range to the end, as before | Linear in the distance from the end |
| Probes of 24 names at growing distances, then bisection, with pages that grow fourfold | Chosen. It needs no new format |

A ranged audit no longer notices a foreign or overlapping object far from its range. A full one does.

## One key, and the list of members

A snapshot names a key's last write, and that record is signed. The absence of a later write is not proven by it, though, and the state hash has no proof for one row.

| Option | Verdict |
|---|---|
| Read only the key's row of the snapshot, and then its record | Rejected. Whoever can write to the archive could present an older write |
| Print the archive's handovers as the list of members | Rejected. A checkpoint does not name its membership, so an omitted last handover passes while a majority of the old voters still signs |
| Hash the whole snapshot | Chosen. The cost follows the state, on one core |
| Store the segment hashes of the state hash beside the snapshot | Not built, and the next step. One segment of about 4,096 rows would then prove a key, and the last segment the members |

The statement is checked again under the membership that the later records prove, because an archive can withhold handovers.

## The shared chunks of a restore

The check of every attestation served to replace a defective chunk from another source. If the archive is the only source, its sole outcome is to give up all earlier records.
The restore then checks the newest 256 shared chunks, says what it has left, and the nodes' inspection and scrub do the rest. With a backup or `--history` the full check stays, since the new ledger cannot adopt a chunk afterwards.
A model tester found one further outcome: a full check copies an intact chunk that has lost all its attestations, while the bounded one leaves it unreadable. `--accept-missing-history` therefore selects the full check.

A restarted node listed every chunk without a pause, although nothing waited for that. It now makes eight inspections and continues at the usual pace.

## What a restore replays

An interim snapshot is due once the later chunks have twice the size of the newest snapshot, and at least 32 GiB. By arithmetic, a state of 200 GB at full load then gets one every 10 hours, and the voters hash for 9% of the time.
A factor of one would halve the replay and double that share. Neither was measured. Expiry keeps one interim snapshot per period, or seven snapshots of a small, busy cluster would span five hours.

The load of a snapshot now writes the tables of up to 32 key ranges concurrently: 0.54 million keys/s with one worker, and 2.3 to 2.4 million with 16 (4 million keys, three runs, beside other load). The replay after it still runs on one core.

## Scans as of an old version: not done

A node could load the keys of the range from an archived snapshot, and redo the later records. Within the seven kept snapshots, the cost is already bounded by seven days. Beyond them it needs snapshots that never expire.
Exponential thinning does not help, since the distance to the previous snapshot stays a share of the age. With one snapshot a month, a scan reads up to 30 TB on a serving node, the inspection of snapshot files grows with the age,
and a statement becomes invalid once all but one of its signers have left. With one a day, it reads 1.2 TB and the archive grows by a fifth. `audit replay --from T --to T` does that work away from the cluster.

## The exit status of a bounded restore

A restore into its own archive still exits with status 0 beside an old lost chunk. Any check that could find the loss follows the age, and failing whenever chunks are unchecked would fail every large restore, whose state is verified and usable.
The words did mislead. They suggested that the nodes' later check is as good, although only another restore can correct a loss, and JSON had no warning. It is now a warning that names the consequence and the full check.
