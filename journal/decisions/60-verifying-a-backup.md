# 60. What a backup verifies

## The problem

A backup read back what it wrote, and trusted everything that earlier runs had written. With one chunk deleted or one byte of a table
inverted, the next run exited 0 and the restore failed. Reading the code showed two siblings: tails were never compared with the cluster, and
`--skip-history` lost the open chunk of each earlier run, which the docs called restorable.

## How much to read

| Option | Cost per run after a year at 1 TB a day (arithmetic) | Finds |
|---|---|---|
| Names and sizes | 4,500 listings | Missing objects only |
| Everything | 365 TB | Everything |
| What the newest state needs | The snapshot and a few chunks | Nothing about `--to` or audits |
| **That, all names, modified chunks, and a scrub that continues across runs** | The first and third, plus 64 GiB or four times the new bytes | Silent damage to old chunks within one pass, and the rest at once |

Below 64 GiB of history the chosen option reads every chunk. Above it, the output says how much was left unread.

The check runs from the newest chunk to the oldest. Forwards, a mismatch between two well-formed chunks does not say which is wrong. Backwards,
the later header is already authenticated, and copying the new records, filling a gap and replacing a chunk are one operation.

A difference at the end of the location is a fork and is refused, because the location has the only copy of those records. A difference before
an end that matches the cluster is damage and is repaired.

Intact snapshot files do not make a snapshot: the description can name the wrong ones. A trial restore would need the size of the state in `TMPDIR`.
The command instead shows the objects to the store as a read-only file system, and hashes the rows against the voters' statement.

Three nodes behind HAProxy with TLS, one million keys, single runs on a shared machine:

| Run | Received, MiB | Read again, MiB | CPU of the command, s |
|---|---|---|---|
| First | 353 | 0 | 8.3 |
| Nothing changed | 16 | 338 | 5.8 |
| 60,000 more keys | 36 | 338 | 6.6 |

An incremental run therefore saves the cluster's bandwidth, but little of its own CPU. Nothing was measured at 200 GB.

## Load balancers

Repeating a request until it reaches the holder of the lease needs no server change, but never ends if the balancer hashes the URL. The lease ID
now names its holder, and any node relays the page over the peer port. Sixteen attempts remain for nodes of release 0.1.0.

## The time of the last backup

| Option | Against it |
|---|---|
| A transaction on a system key | An auditor's credential would write to the ledger, and a restored cluster would inherit a time without having a backup |
| A file on the node that served the backup | It is lost with that disk, and nodes disagree |
| **A file on every node, exchanged between peers** | A node that was partitioned can report the previous time for five minutes |

A sequence number orders the reports, so one wrong clock does not hide later ones.

## What the model test found

`TestBackupModel` found two faults in this work that its unit tests had passed:

- A run repaired a truncated tail, checked it again with the size from its first listing, moved the repaired tail away and exited 0.
  The unit test had truncated the tail only in runs that also added records. Three of the first six seeds failed.
- One damaged byte in a snapshot's description read as another root, so the location was refused as a fork. JSON objects have no checksum;
  a conflict now counts only if their signatures hold. One of the first 31 seeds failed.

Wrong guess: two seeds that failed in `recover` seemed to need the live store as a further source. When one failed again, the cause was the test's:
restored nodes share their files as hard links, so damage to one survivor reached both.
