# Authenticating snapshots

## Problem

The state digest is a sum of SHA-256 values modulo 2^256. Wagner's algorithm finds rows that cancel an altered value in under a minute, and 0.1.0 restored
such a snapshot without a warning. Much needs no search: the digest omits each key's term, the tombstones, the term ranges and the request table.
The tests forge a term, and recompute one block checksum.

Refusals may not enter the ledger. Every option therefore needs a signed statement beside the ledger, and the options differ only in how the hash in it is computed.

## Measurements

`go run ./experiments/statehash`: 2 million handoffs, 2.2 million keys, 375 MB of rows, all in the page cache. The figures are CPU time on a 32 vCPU machine that other work had
overloaded (load average 30 to 110), so they compare options and overstate each. A replica now spends about 75 µs per handoff, and the goal is 30.

| Option | Measured CPU | Runs | Per handoff and replica |
|---|---|---|---|
| LtHash of 2,048 bytes per write, expanded by AES-CTR | 3.9 to 4.5 µs per handoff | 2 | The same |
| Its expansion alone | 3.5 to 3.8 µs per handoff | 2 | Vector additions would save little |
| LtHash expanded by SHAKE128 | 19 to 20 µs per handoff | 2 | The same |
| MuHash of 3,072 bits with math/big | 9.7 to 10.1 µs per handoff | 2 | The same |
| A chain of hashes of each delta's rows | 0.7 to 0.8 µs per handoff | 5 | The same |
| Replay of the ledger | 9.4 to 10.2 µs per handoff | 6 | None; the restore pays |
| **SHA-256 of all rows, for exported snapshots** | 1.5 to 1.9 µs per key | 3 | 0.7 to 0.9 µs at 200 GB and one export a day (extrapolated) |

An elliptic-curve multiset hash was not built: it needs a new dependency and a map to the curve for each of a handoff's three elements.
LtHash per flush was not built either. It saves only the repeated writes of one key within 50,000 handoffs, and each handoff's event key is new.

Extrapolated to 1.2 billion keys, one pass takes 1,800 to 2,300 CPU seconds and reads 200 GB on each voter. At the pace of 64 MiB/s that is 50 minutes, which a first
backup needs for its copy anyway. The scrub already read as much every two hours. The new hash was 11% of a pass in a profile, so the scrub now computes it too.

## Decision

The full hash wins up to about five exports a day at 200 GB, and at any frequency for a small state. **With hourly backups of 200 GB it loses**: 17 to 21 µs per handoff,
and an incremental backup cannot finish in less than 50 minutes. What decided it was everything other than CPU:

| Question | Full hash | A hash per write | Chain of deltas |
|---|---|---|---|
| A 0.1.0 store that is upgraded while it serves | Nothing to initialize. It works once a majority runs the new build | A background scan, resumable, joined with a running difference | A hash of one base, the same scan |
| A rebuilt node | Hashes its own rows | Must scan to check the copied value | The same |
| Stored formats | One optional JSON field | 2 KB per flush point, behind the version gate | A hash per delta |
| Tombstones and client rows that will expire | A filter in the row iterator | Each must be read and subtracted at its expiry | A row in a delta |
| A new storage engine | One new row iterator | A hook in every write | Ties the format to deltas |
| Restoring | One pass, which also copies the rows | One pass | Every delta since the hashed base: about 0.9 TB a day |

A replay costs the same as that chain, about seven CPU hours per day of ledger (extrapolated). It remains as the way to restore a snapshot without a statement, since it needs no further code.
If frequent backups of large states matter, LtHash can be added as a second kind of statement.

## Details

- **No downgrade.** A restore does not ask whether a snapshot should have had a statement. Without a valid one it replays or fails, at any cluster version.
- **Rows are copied.** A scan and a lookup can read different rows from a crafted table, through its filter, its index or a range deletion. The new cluster would have served
  from the source's tables, so a restore now writes the hashed rows to new ones.
- **Former members.** Later checkpoints protect old records from retired keys, but nothing protects an old statement. Requiring a majority of the newest voters would void snapshots at
  each replacement. The rule is a majority of some membership from the snapshot on, with two signers that are still voters. All voters are asked, so five signatures survive three replacements.
- **`recover` has no signed store.** A statement exists only for exported snapshots, so pruned survivors need `--history` or `--accept-unsigned-state`. A hash in each snapshot record would have
  covered a survivor's keys, though not its request table. That is the second cost of this choice.

## Wrong guesses

- The first format was one sequential SHA-256, on the guess of 0.3 µs per key. At five times that, one core would have needed over half an hour for a base that 0.1.0 verified with four. The rows now form segments
  that start where a key's CRC is a multiple of 4,096, so each replica can split the work by its own files. Four workers cost 2.5 to 3.3 µs per key and gained little elapsed time on the overloaded machine,
  so only a rebuild uses them. Their gain on an idle machine is not measured.
- LtHash first measured 10.5 to 12.6 µs. Over half of that was the garbage collector, which the ciphers' allocations ran constantly in a process without a heap.
- The first figure for a delta, 3.3 µs, included compactions that the replay had left running.
