# Moving the outcomes to cluster version 3

## Problem

[Sessions](150-one-request-identity.md) change the keys of the request table. Terminals have pending entries whose outcomes are under the old keys, a leader may run 0.2.0 for days,
and replicas must not behave differently before the upgrade record.

## The stored rows

| Option | Verdict |
|---|---|
| Look up the old keys after a miss | The principal is unknown, so a miss costs 4,000 lookups, for ever |
| Use the claims of 0.2.0 as an index | It moves the old mechanism into the leader, and a restore has dropped some claims |
| Copy the rows in replicated batches, as the review proposed | It bounds the memory. But no session can be decided until the last row is copied, so the outage is as long, and it needs a cursor, a batch format and a second path for restores |
| Copy them while the upgrade record is applied | Chosen. It is atomic, and a restore calls the same function. [Journal 351](351-sorting-the-outcomes-before-the-upgrade.md) later moved the work out of that step |

The merge takes the union of the outcomes and the highest expired number, so it depends neither on the order of the rows nor on which outdated ones a compaction has dropped.
A claim that recorded `ledger_restored` becomes a void outcome. Its fingerprint depends only on the principal, so one set of fingerprints recognizes all of them.
The leader evaluates nothing after the upgrade record until it is applied, and then rolls back, so no prefetch spans two kinds of keys.

The first build recognized the entries of 0.2.0 outboxes by the form of their IDs, which [also caught chosen IDs](../bugs/chosen_id_of_outbox_form_is_shared_by_principals.md). Now the sender states it, and the entry node turns the opening into a session.
The upgrade copies every row whose ID ends in an index to such a session, which is harmless for a chosen ID. An entry node that lags behind the upgrade still sends the old ID, so the leader answers `unavailable` to a new request of that form without an origin.

The cost is one pause. With three million outbox rows, on three nodes that shared a loaded 32-core machine, no write committed for 11.2 s, and the peak memory of a node rose from 0.5 to 1.6 GB.
The files of the replicas were equal afterwards. 4,000 terminals that restart daily leave 1.5 million rows a year, or up to 32 times that if each start has a backlog.
That worst case would need minutes and gigabytes, and was not run. These figures are for one row per opening, and [32 cost less per row](../bugs/finalizing_stalls_writes_for_every_outbox_row.md).

## Until the upgrade is finalized

The plan was to delete claims altogether. But a leader of 0.2.0 keys every request by its principal, and the alternatives were worse:

| Option | Verdict |
|---|---|
| Refuse sessions and outboxes until the finalize step | Every terminal stops for days |
| Serve them as chosen IDs | A change of principal repeats a write, which 0.2.0 prevented |
| Forward them as reserved IDs, which have no principal | Their records lack the ID, so a restore forgets their outcomes |
| Keep the old mechanism in the clients for version 2 | Two protocols in every client |
| One small claim on the entry node, and `upgrade_required` for all that needed a search | Chosen. `service/identity_version2.go` holds all of it, and goes with the support for version 2 |

A session needs one claim, which each node caches. An entry of a 0.2.0 outbox gets the claim that a node of that release makes, so the two releases see each other's.

The first draft missed that version 2 keeps one outcome of an inactive client, so an outbox that went offline for a day would have lost 31 results. The entry node therefore spreads
an undated session over 32 IDs by its request numbers, and the upgrade merges them.

## What version 2 no longer covers

- An entry that a node older than 0.2.0 executed has no claim. Release 0.2.0 searched for it, with known gaps. Now a disk image under a second principal repeats it until the upgrade is finalized, and never afterwards.
- In a restored ledger, the time in an entry's number tells whether it may precede the restore. A terminal whose clock was over five minutes ahead, and which knew no ledger ID when it appended, defeats that. An image of it can then repeat the entry before the finalize step.
