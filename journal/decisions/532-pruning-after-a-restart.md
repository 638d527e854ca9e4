# 532. Pruning after a restart

**Problem.** A restart discards the hashes that a node computed as it wrote its chunks. The pruner then read each such chunk from the local disk, unpaced, and hashed it three times, before it read the archived object.
That is a burst of 64 MiB for each chunk that the node had at its start. With a leader kill every 3 s it applies to every chunk, and one such run read 1,596 bytes of the ledger per handoff and replica, against about 500 without faults.

| Option | Verdict |
|---|---|
| Trust the node's own attestation | Rejected. [Its key may have signed another history](../bugs/read_error_prunes_beside_other_history.md) |
| Compare only the root in the object's trailer | Rejected. It would rely on the earlier process having verified what it signed |
| Pace the local read | Rejected. It halves the rate of pruning, or doubles its traffic |
| Store the hashes | Rejected. A new file, which needs the same protection against another history |
| **Authenticate the object against the Merkle tree as it is read, and compare its header with the local one** | Chosen. The header and the records determine every byte. After any mismatch the earlier steps run, so the alarms are the same |

**Gain,** by calculation: one read of 555 bytes per handoff, two passes of SHA-256 and the burst, for each chunk from before a restart. It was not timed.

One later run with leader kills, on the production profile with 4 million keys and a busy machine, passed its checks and was invalid as a timing. The pruner read 330 bytes of the archive per handoff and replica, and no whole local chunk.
The ledger still gave 1,126, of which 207 were the attester's paced reads of the chunks that span a restart. The profiles differ, so that is no comparison with the 1,596.

**Cost.** A differing object is read twice.
