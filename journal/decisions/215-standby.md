# A standby, its promotion, and succession

**Problem.** After the loss of a site, a restore took time in proportion to the state, and every terminal then needed a new `ledger_id`, new endpoints and a restart.
The aim was a copy within 2 s at 30,000 handoffs/s, a promotion within 60 s at any size, a planned switch that loses nothing within 5 s, and clients that follow alone.
[docs/operations/standby.md](../../docs/operations/standby.md) describes the result.

## What a standby follows

| Option | Result |
|---|---|
| Learners in the Raft group | Not built. The leader would keep its WAL for them, they would hold uncommitted entries, and they could not follow an archive |
| One copy that a promotion clones to the other nodes | Not built. The clone takes time in proportion to the state |
| Every future member follows the signed records by itself | Kept. A promotion writes a few records on each node. The price is one copy of the records per node on the link |

Members must have equal request tables, and the table's contents depend on the boundaries of log entries, which the records do not show. The standby therefore applies **each record as one entry**.
Its state is then a function of the base snapshot and the records, whatever pages and restarts a node saw. A node with another base, or one that missed the promotion, starts empty and is rebuilt like any member.

The standby keeps only signed records. The lag is thus between 0.1 s and the 500 ms between two checkpoints plus one round, and a failover loses that much. Keeping the unsigned tail of a node that TLS
has authenticated would save about half a second of writes, but a standby would then serve records that no auditor can verify. The tail only supplies revocations, as in a restore.

## Promotion

The command holds every node, brings a majority to the version of the most advanced one, compares their states, records its decision in a file, and delivers it. A node accepts one promotion only.
The steps are authorized by a signature of the succession key, because the principals of a lost cluster cannot be confirmed.

Refusals are not in the ledger, so a restore retires the old clients. A planned switch instead **fences** the cluster with a system key, after which the sequencer decides nothing, and copies the refusals
from the fenced request table. The genesis says `complete`, and the old clients continue. A fence in the log needs no lease and no clock, and survives a restart and an election.

## Succession

| Option | Result |
|---|---|
| A record kind for the key | Not built. A system key needs no change in either verifier, and is in every snapshot |
| The old voters sign their successor | Not built. They are gone when it matters |
| A key that is named in advance signs one line of text | Kept. A client needs one header, one GET and Ed25519, which the Python client does in pure Python |

An old cluster that learns of its successor stops its client port but keeps its replica, so that the writes that it confirmed are signed and can be exported.

Two faults appeared only outside the first tests. A site without power closes no connection, so a client waited for its attempt timeouts; it now asks after 2 s of silence. With 4,000 clients on an overloaded machine,
a request for the statement timed out, and the call ended with `wrong_ledger`; such a call now continues, and a client asks every 1.5 s instead of every 0.3 s.

## Measurements

Five members and three standby nodes ran with TLS and a directory archive on tmpfs, beside `ledgerkv bench`. The lag is that of `standby status`, sampled five times a second. The pause runs from the fence until the
successor served, under a second benchmark with the Go client. All of it shared one 32-core machine with other work, at load averages of 20 to 120, so these single runs mostly show that load.

| Handoffs/s | Cluster's write p99 | Lag, median and maximum | Planned switch |
|---|---|---|---|
| 3,000 | 38 ms | 0.38 s, 0.88 s | 1.2 s |
| 3,000 | 70 ms | 0.39 s, 0.75 s | 1.3 s; the longest write waited 2.3 s, and the benchmark's checks passed |
| 30,000 | 346 ms | 0.61 s, 1.48 s | 6.0 s, with the `wrong_ledger` above |
| 30,000 | 465 ms | 0.69 s, 1.41 s | Refused before the fence: the standby was over 2 s behind |
| 30,000 | 532 ms | 0.68 s, 1.77 s | Refused likewise |
| 30,000 | 1,614 ms | 1.24 s, 2.92 s | Refused likewise |

A standby node used about 40% of a follower's CPU time. A promotion beside five paused members took 2.3 s with a small state, of which 2 s confirm that the cluster is gone.
No promotion of a state of many gigabytes has been measured.
With one member and one standby node on disk, a promotion of 4 million keys (a store of 762 MB, and 2,670 chunks) took 0.27 s.

## What a model tester found

| Fault | Correction |
|---|---|
| A cancellation between the preparation and the decision left every node to discard its state, and the cluster superseded | A node accepts a promotion only while it is held with that state, until a majority has. Only then does the cluster get the statement |
| A terminal whose endpoints equal the members took an old node for a proxy, and kept it for good | The saved file has the members, and an endpoint that still serves the predecessor is never kept |
| A second standby could be promoted although it knew the successor | The command refuses that |
| A damaged open chunk passed the preparation, and was cut at the promotion | The preparation verifies it |
| A run that another had overtaken replaced `trust.json`, and gave its own genesis to a late node | The command never replaces a decision, and requires its statement on each node that is already a member |
| With a node down, a canceled decision could be neither completed nor canceled | It is dropped once too many nodes have refused it for a majority to accept |

## Two standbys, one successor

A model tester promoted two standbys that could not reach each other, and both ledgers confirmed writes. No message can prevent that, so the right to succeed must be settled while the cluster still runs.

| Option | Verdict |
|---|---|
| A conditional write to the archive as a lock | Not every standby has an archive, and the promotion would depend on it |
| A setting that names the standby | A standby that has not yet received a change of it would still see itself named |
| The oldest registered standby | Chosen. Only the removal of a stopped standby changes it, and the list of addresses already held it once that kept its order |

The cost is one more confirmation, `--other-standbys-stopped`, when the cluster and its oldest standby are lost together. A wrong confirmation, or a restore beside a promotion, still gives two ledgers.

A second tester switched to the younger standby, made it unreachable, and then promoted the oldest with `--accept-loss`. That succeeded although the oldest had the fence in its own records, and it is now refused.
An oldest standby that has missed the fence still accepts, so such a switch warns. Closing that gap would restrict planned switches to the oldest standby, or need its acknowledgement of the fence. [Journal 340](340-one-right-to-succeed.md) does the former.
