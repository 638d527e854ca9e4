# 131. Two cores per node, three clusters per host, and the production profile

## Two cores per node

The p99 of 54 to 94 ms in journal 110 was mostly the shared host. The leader needs about 60 of the 67 µs that two cores have per handoff, so a slightly slower core saturates it:
later runs on the shared host still gave 68 to 168 ms. These are from a quiet machine, with the method of journal 128 and 3 s per setting.

| Setting | CPU, µs | p50, ms | p99, ms |
|---|---|---|---|
| Release 0.1.0, in another run | 200 | 4.32 | 25.6 |
| Deferred client sockets, in another run | 183 | 3.07 | 16.4 |
| No deferral | 215 | 3.54 | 16.0 |
| The same with time slices of 0.3 ms; kept | 223 | 3.31 | 13.1 |
| No deferral, and held forwards | 212 | 3.52 | 20.1 |
| No deferral, two forwards per batch, and 0.35 ms between batches | 194 | 3.84 | 18.4 |

In the last four rows together, intervals without a collection had a p99 of 14.6 ms, and those with one on the leader 53.5 ms. Reusing the leader's buffers (journal 129) removed about half of its garbage.

| Tried and removed | Result |
|---|---|
| A collection percentage that rises to 500 while collections are under 6 s apart | 893 MiB in place of 603, and a p99 of 20.4 against 19.6 ms in separate runs. Mapping the new pages took the leader's last idle time |
| One waiting worker, or at most one or two active ones | No difference on the shared host |

A fifth of the leader's time goes to its own terminals. Only refusing them would move them, since a client that loses its connection dials its first node again.

## Three clusters

The target of a p99 of 20 ms is missed. Each row is one run of three clusters at 30,000 tx/s with TLS, on the quiet machine.

| Setting | CPU per handoff, µs | p50, ms | p99, ms |
|---|---|---|---|
| Default | 219 to 222 | 77 to 97 | 393 to 518 |
| An earlier build that paced its batches a third of the time | 202 to 204 | 17 | 93 to 151 |
| Each cluster and its generator pinned to 10 or 12 cores | 219 to 239 | 8 to 14 | 67 to 131 |
| Default, with the data on tmpfs | 229 to 230 | 4.1 to 4.5 | 22 to 27 |

The nodes and generators need 26 of the 32 vCPUs, besides the kernel's threads, and the generators lagged by 8 to 24 ms at the p99. Fifteen nodes also share one disk, which writes 480 MB/s and whose syncs take 2.2 ms in place of 0.5.
Pacing halved the forwards, but lowered the typical p99 only from 44 to 38 ms.

**Wrong guess:** that pacing therefore cannot help. It was too weak, because 64 ready requests ended the wait, and switching it every 100 ms left all settings with the same backlog.
Runs on the shared host showed no gain either. These are separate runs on the quiet machine, after 18 s of warm-up:

| Setting | Idle CPU | CPU per handoff, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| Default | 10% | 201 to 223 | 35 to 148 | 184 to 5,800 |
| Batches of up to 128 requests, and forwards of up to 12 | 18% | 199 | 9.1 | 40 to 46 |
| Batches of up to 200, and forwards of up to 24 that do not wake the loop | 20% | 188 | 10.5 | 23 to 25 |

An explicit `--batch-interval` now has the limits of the last row. The automatic interval still leaves busy clusters alone, since a rule for them was not tested on the production profile, which also fills most of a host.

## The production profile

Shares of all nodes' CPU time in one profile, before these changes. Neither change was timed alone.

| Cost | Share | Change |
|---|---|---|
| The prefaulter walked its whole range every 100 ms | 3.4%, including first faults | It maps the growth, and repeats 16 MiB per pass |
| The live watch reader read and authenticated the open chunk | 2.0%, including lagging watchers | It takes the last applied batches from memory |
| History, scans and receipts together | 2.9% | None |
| Marking by the collector | 0.8% | The leader allocates 2.2 KB less per handoff |

The plain handoff already costs more than the profile's target of 250 µs, for the reasons of journal 128.
