# Operator's tools: report

This is a model tester's report. Each find has a case and a file in [bugs/](../bugs/), which says whether it is fixed. The tester's load scripts are not kept.

Eleven finds lie beside this file. Each case failed at least twice, and each control passed. All but one concern a standby or what follows its promotion. Mixed releases lost nothing.

| Case | Class |
|---|---|
| `repeated_promotion_discards_served_decision` | loss |
| `repeated_promotion_trusts_old_disk` | loss; needs a snapshot of a prepared node |
| `standby_removal_unregisters_newer_standby` | loss |
| `restore_ignores_successor_in_archive` | loss; needs the predecessor's `trust.json` |
| `delete_prefix_skips_keys_after_promotion` | wrong answer |
| `crash_in_first_flush_prevents_promoted_start` | cluster stall |
| `crash_during_promotion_stops_majority` | cluster stall |
| `standby_takes_client_cas_of_removed_node` | stall |
| `replacement_keeps_pending_node_from_promotion` | stall |
| `standby_takes_archive_of_removed_node` | promise |
| `finalize_dry_run_ignores_learner` | promise, minor |

The two `crash_` cases kill a node within a window of milliseconds, and give no verdict if they miss it.

## What ran and held

The host was busy, and the rate was a few hundred writes a second at most. A model built from `audit export` was compared with the recorded answers.

- **Mixed releases, nine runs of 100 s** with three to five nodes, three of them with about 60 MB of state. Nodes were killed, paused, wiped, added, replaced and removed, and changed their release at each start, also within a rebuild. Commands of both releases changed the members and took backups, and both restored each backup in a dry run. Three runs had reboots of all nodes with `rejoin`. Acknowledged writes, retries, histories and files were right. One `rejoin` was refused for a torn last write, which is the known `torn_wal_write_blocks_confirmed_rejoin`.
- **Mixed releases behind link proxies**, two runs of 130 s with five nodes: full, one-way and partial cuts. No read was stale, no request executed twice, and no refused request executed.
- **Five recoveries in turn** from survivors of both releases. Both releases kept the same version and state digest.
- **52 finalizations with 341 kills** timed to their steps and flushes.
- **Six chains of five or seven generations** with an archive, and one of three on SeaweedFS: planned switches, lossy promotions, restores (also with `--to` and other sizes) and recoveries, under changing rules, retention policies, deletes by prefix and expiring tombstones. Two chains had standbys of five nodes. Reads with `as_of`, histories and receipts on the standby and afterwards, retries, audits and backups agreed with the model. One dry restore of a live archive warned of a snapshot beyond its records.
- **79 planned switches with 357 kills** just after the acceptance. Apart from the find, every node completed, and 13,800 retries got their first answer.
- **738 kills** during base copies, late promotions, and first starts of restored nodes and learners.
- Kept checkpoints, saved replay states and `audit compare --archive` continued across a switch and a promotion. A ledger without its earlier records was switched and restored.
- With 2 GB of 1 MiB values, a standby peaked at 612 MiB within a budget of 768 MiB, `restore` at 743 MiB and `recover` at 998 MiB.

Not run: site labels, power loss with lost writes, the full rate, and a fleet of more than one cluster.

## Leads

Seen:

- A promoted node whose data directory alone reverts to before the promotion exits with "incompatible store" instead of rebuilding.
- While the archive has a standby's base snapshot but not yet its chunk, the node reports "corrupt ledger data: record length is 1230392140" and suggests an empty data directory. It starts once the chunk is there (internal/replication/standby/open.go, `copyBaseChunk`).
- `backup --rate 512MiB` of 2 GB peaked at 1,298 MiB. The manual says about 900.
- A restore of a backup at cluster version 2 gives a ledger at version 3, which 0.2.0 cannot run. The manual's pages on backups and upgrades do not say so.
- If the old nodes are killed just after a planned switch, `audit verify --archive --child` calls the old ledger truncated.
- On SeaweedFS, the checks after three successive promotions took 25, 82 and 126 s, against about 15 s on a directory, so that run reached its time limit. The cause is not established, and may be the host's load.

From reading:

- A lossy promotion keeps only the principals' changes among the unsigned records, so it drops a later rule or a longer retention as `restore --to` does (internal/replication/standby/promotion.go, `prepareState`).
- A standby takes the chunks before its base for archived without a check (open.go, `startFollowing`), and has no scrub.
- The principal `standby-…` keeps `audit` on every key in the successor. After a promotion, `standby remove` cannot revoke that of a younger standby.
- A standby copies `client-ca.crt` and the archive settings once. Nothing compares them with the cluster's before a switch.
- `fleet status` does not check which node answers the request for the reference root (internal/admin/fleet/query.go, `compareRoots`).
