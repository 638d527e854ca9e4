# Forgetting clients

## Problem

Each inactive client keeps a row for ever, and each run of a command is a new client. A retry must never execute at any later time, and a new ID must work.
A set of arbitrary strings cannot be recognized in bounded space, so either the ID says something, or something grows.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Drop rows after a time | A late retry executes twice |
| A Bloom filter of fixed size | It fills, and then refuses new IDs |
| An index in the archive, like that of deletes | The first write of every client waits for the archive, and fails in an outage. Refusals are not in the ledger, so it could not be rebuilt |
| Sessions that the cluster issues | A round trip before each command's write, and chosen IDs still need rows |
| A date in the ID | Chosen: 12 bytes per record of a generated ID. **IDs without a date keep their row** |

A row has expired if its ID's date is in a range in the metadata row. That depends on the key alone, so a compaction can drop any version of the row.

## Details

- **A decision can arrive after its client is forgotten**, because the prefetch precedes the batch. Activating that client with an empty window would make its old requests
  new again. It is activated with every number expired instead. The mutation `forgotten-client-reactivated` covers this.
- The client cannot send a request again under a new ID after `request_expired`, not even after a first attempt: the entry node resubmits by itself, so that attempt may have executed.
  It renews its date daily instead, 29 days early.
- A device whose clock was never set would be refused for ever. The range therefore starts 30 days before cluster version 2 did, and earlier dates keep their rows.
- Ledger time never goes back, so one jump into the future would refuse every dated ID. A batch counts for an hour at most. A cluster that is idle each night would then fall
  behind without bound, so the range may advance at four times that rate until it has caught up.

Term rows stay. They take about 20 bytes per election, and the final status of an old transaction ID would otherwise depend on the archive.
