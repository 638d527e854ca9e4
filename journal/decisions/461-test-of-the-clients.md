# Clients and connectors

This is a model tester's report. Each find has a case and a file in [bugs/](../bugs/), which says whether it is fixed. The tester's load scripts are not kept.

Six finds, each with a case that failed at least twice and a control that passed.

| Case | Class |
|---|---|
| `nested_flush_corrupts_java_outbox` | loss |
| `partial_delete_prefix_reports_not_submitted` | wrong answer |
| `replaying_old_site_hides_successor_from_clients` | stall |
| `out_of_memory_corrupts_java_outbox` | stall |
| `other_endpoints_overwrite_saved_standby` | stall |
| `restart_before_promotion_voids_outbox_entry` | promise |

## What held

The load was light, a few hundred writes a second, on three TLS nodes per site.

- **Java outbox, power loss and failed syncs:** 91 rounds on ext4 (four sets of mount options) and btrfs, each ended by a simulated power loss that drops the page cache but tears no write. Of those, 38 had a full thin pool, 16 a full disk, and 18 EIO from fsync, ftruncate or rename. There were over 450 failed syncs. All 75,957 returned appends executed once and in order, and each got its result.
- **All four clients, planned switches:** 20 switches back and forth between two sites, ten of them with each client's links dropped, reset or lossy. In ten, clients were subject to kills. No lost, repeated or reordered write, no stale read, and no watch differed from the ledger. One Python watch got its documented start timeout.
- **Promotions with `--accept-loss`:** five, with link faults and client kills. No request executed twice, no lost acknowledged write was resent, and outboxes kept their order. Some watches ended with `transaction_invalid`, and two with their start timeout. The checker ignores stale reads in this run.
- **A missed switch:** all four clients followed after a restart, after the old site was a ready standby, and across two switches.
- **deploy/nginx.conf and deploy/haproxy.cfg (port 443):** all four clients through 78 kills, stops, pauses, cuts and proxy restarts, with 27,880 writes and no violation.
- **PostgreSQL feed:** 3,549 distinct rows for 3,549 keys after four planned switches, one lossy promotion, pauses and kills.
- **Import:** 1,642 keys of quotes, separators, line ends and binary values came back exactly from `scan --json`, `audit replay` and both export formats. 143 variants of CSV and JSON files had no silent misread.

## Not run

HAProxy's port 8443, switches behind a proxy, five nodes, archives, slow links and examples/porttransfer.

## Leads, from reading

- Java and TypeScript ignore `error.statement` of a 421. If the separate lookup gets a reset connection, the call fails with `wrong_ledger`, which ends a watch and the Java sender (SuccessorSearch.java, `followStatements`). Random resets did not hit that window.
- examples/postgres_feed.py stores the cursors of progress events. After a lossy promotion, a feed that holds no lost row should be unable to resume if that ID was lost. In one run the ID was kept.
- examples/porttransfer keys an arrival by the origin's name, which `restore --name` changes, so one departure could arrive twice.
- TypeScript's `countKeys` should return NaN, and `deletePrefix` with `through` should report success, for a status 200 that is no JSON.
- Java and TypeScript fail a read with `invalid_response`, instead of retrying, if a proxy with HTTP/1.0 passes on a truncated page.
- A watch with many long prefixes should exceed the 8 KiB request line of deploy/nginx.conf.
