# Scrubs that finish, and schedules without wall time

## Problem

The archive's scrub read 8 MiB/s towards an end that moved by 12 MiB/s, so it never returned to an old chunk. It read no
snapshot, and no chunk that was still local. Reading the node's own scrubs showed the siblings: a restart moved the end of a pass
over the chunks, and started the snapshot files over, ahead of the digest. Nothing here was timed; the rates are arithmetic.

## Decisions

| Question | Chosen | Rejected by reasoning |
|---|---|---|
| End of a pass | Fixed at its start, and saved | A higher constant rate: some ledger grows faster |
| Rate over the archive | Each chunk gets the share of a week that its versions have of the pass, between `scrub_per_second` and `transfer_per_second` | A fixed end alone: each pass would take 2.5 times as long as the last. No cap: a year at full load would need 600 MB/s. With the default cap a pass exceeds a week from 81 TB on |
| The scrubbing member is down | The next one makes a pass of its own; the alert takes the youngest pass of any node | A position shared through the archive: another kind of object, and one member could then declare a pass complete for all |
| The digest after a restart | It starts again, and goes first once | Resuming it: it needs one view of the store, which a restart loses |
| Age of a snapshot | By its stored time only when a process first looks; a later one is dated when it appears | Always by its stored time: two nodes with different clocks would each find the other's snapshot due, without end |
| A stored time in the future | The work is due now | Clamping the wait to one interval, as before: the wait was computed again after each interval, and so never ended |
| A claim | It expires five minutes after a node first lists it, or earlier by its name | By its name only: a claim from the future blocked every other node |
