# Old clients and old nodes after a restore, and the first run of the deployment files

## Requests that predate a restore

`refused` promises that a request never commits. Refusals are in the request table and not in the ledger, so a restore forgot
those after its snapshot, and a resent request executed if its condition held by then. A request that committed after the chosen version
executed again too, which undoes a restore that was meant to remove it. A recovery has the same gap for what only the lost nodes decided.

The new cluster cannot tell such a request from a new one: after the end of the source, the bytes are the same. Either the client
changes something, or the cluster guesses.

| Option | Covers | Cost |
|---|---|---|
| Expire each client's numbers through its highest known one | Gaps, but not a client's last refusal, which is the likeliest to be resent | `import` takes `request_expired` as proof that a row executed, so it would skip lost rows |
| Answer the first unknown request of each old client with "unknown", and execute higher numbers | A terminal that resends one request; not a queue | A new kind of decision on the commit path |
| Record refusals in the ledger | Nothing after the end of the source | Breaks P2 |
| Require a mark of the new ledger in every client ID | Everything | Every client, forever, must know that its ledger was restored; a terminal that generates its IDs needs new code |
| Retire every client ID that the source knows (chosen) | Every client with a record in the source or an outcome in the snapshot | A terminal with a fixed ID needs another one, or `--keep-client-ids` |

Only the last was built. A retired client has one more entry, at the highest request number, so the pages keep their format and a live
client costs one comparison. My first version stored that entry as an inactive client's only outcome, and the existing
inheritance test showed that the last real outcome was lost; the row now has a suffix.

What remains is a client that the source has never seen. `Ledger-Id` covers it for as long as it runs.

A restored ledger has its parent's request table only in its store, and so in no backup until its first snapshot. A second restore forgot it and
printed a warning, which is a wrong answer under defaults. A snapshot at the ledger's start would fix the cause, but snapshot versions are fixed
by the format. The restore now refuses, and `--forget-parent` accepts the loss.

## Old nodes

With a live majority of old nodes, a shared address, one CA and one archive, the peer handshake and the archive prefix needed no change.
The client had no defence, by reading: the old node presents a trusted certificate, or none, and accepts the old tokens.

| Option | Verdict |
|---|---|
| Check the ledger ID in the server's certificate | Nothing for `--insecure` |
| Name the ledger in every response | A write has executed by then, and every terminal pays for the header |
| Name it in the request, and answer 421 (chosen) | One header lookup per request, and 45 bytes for the Go client. Its cost was not measured |

Without a configured ID the client keeps the first that it hears, so it never mixes two ledgers, but that may be the old one.

## Readiness

The leader's quorum check counts silence, so an idle leader stayed ready after its peers had exited. `status` already discounted
a leader without links to a majority; that rule moved into the node. A ReadIndex round per probe would also notice a
paused majority at once, but makes an unauthenticated request cost peer traffic, and a slow round would take every node out of a load balancer.

## A ledger without signatures

It now fails, unless it has no transaction, or a `trust.json` vouches for it. That is a small gain by itself: a forger can keep the first
checkpoint, which covers only the genesis record. Requiring a signed transaction would fail an honest ledger that stops within half a
second of its start, and the forger would keep one transaction more. No bound on the tail's length or duration is sound, since the forger chooses both, so `--require-signed` is what a script needs.
The rule is in the command; `audit.Source.Verify` still returns the counts.

## Deployment files

| File | Run | Finding |
|---|---|---|
| systemd unit | Debian 12 in an emulated machine: start, restart, SIGKILL, stop, reboot | `ProtectSystem=strict` made a directory archive read-only; with `full`, chunks are archived. The witness survived restarts, and the node polled after the reboot |
| Dockerfile | Buildah with chroot isolation. No image registry is available, so the base was a local image of Debian and Go | It builds, and serves as user 65532 across a restart. `COPY . .` would take cluster keys from the checkout into the build cache; now there is a `.dockerignore` |
| Alert rules | Prometheus on five TLS nodes at 200 tx/s; two stopped, then three, then a deleted chunk and a wiped disk | No false alarm. Fired: no leader, majority at risk, node down, damage found, certificate expiring; not ready was pending. The other 11 evaluated without an error |
| Dashboard | All 20 queries through Prometheus in three of those states | Each returned series with its legend's labels. Neither Debian nor conda-forge has Grafana, so it is still not rendered |
| arm64 archive | qemu-user: two arm64 nodes and one amd64 node, 1,020 transactions | Equal chunks and manifests; each binary verified the other's ledger. `dev` with one node, a write and an audit ran inside the emulated machine, where three nodes were too slow to elect a leader in 55 s |

One container restart reported an outdated disk. That was right: given `-v` for a path that is also a `VOLUME`, Buildah had mounted one directory
in the first run and the other in the second.

## Commits during a backup

docs/operations/backup.md has the figures. I first took 10,000 tx/s for the rate that the 8 vCPU machine sustains, but its p99 rose to 212 ms without any
backup. At 4,000 tx/s the two sets of runs overlap, so no pacing was added. A full backup took 10 s or more there, so the command
probably stayed below its 64 MiB/s; the effect of that rate on a node's disk at 200 GB is not measured.
