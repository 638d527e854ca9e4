# 67. Scans and multi-gets as of a version

## Problem

Each page of a scan had its own version, so keys that moved between pages were missed or repeated. A full scan of 16 million keys
takes 320 s, in which 9.6 million handoffs overwrite, create and delete keys. Any node must be able to serve any page.

## Options

The rejected ones were estimated, not built.

| Option | Verdict |
|---|---|
| Several versions per key in the store | Adds bytes to every commit and compaction, which are the first bottleneck |
| A store snapshot from the first page | Nearly free, but only on that node, and only until it restarts |
| Tombstones, and each key's links | 70 µs for every later write of a key: 7 s for one written 100,000 times. Tombstones are to leave the store |
| Retained bases and deltas | They reach back about a minute at full load, and belong to the present engine |
| An undo index in memory, for a window of keys | One pass over the ledger per window, so quadratic in the scan's length |
| An undo index that spills sorted runs | Chosen: one pass, and one entry per changed key |

A write belongs in the index exactly if it replaces a value and its previous version is at most `as_of`. That needs no lookup, and holds for
one write per key. Created keys need no entry, because their version in the store excludes them.

An old value costs an authenticated ledger read, about 70 µs. With 60% of the keys changed, 50,000 keys/s would take two cores, and the
value may be pruned. A session therefore also opens a store snapshot, and undoes only the writes before that. It is the same
algorithm on a state that stands still, so losing the snapshot costs time only.

A page can end without an item, while the index is built or new keys are skipped. A 504 was the alternative, but a client cannot tell
it from a failure, and would move to another node and start again. Hence `next_start_after`.

## What the store must provide

| For | Operation |
|---|---|
| Scans | The live keys of a range, with the version of each, at any one version |
| Scans, for speed only | The same at a fixed version, for minutes |
| Gets and history | The version of a key's last write, also if that is a delete |

Once tombstones expire, a missing key is known to have been missing only for an `as_of` at or after the horizon. An earlier one needs an
error, or the scan's method with the key as its range.

## Multi-gets

A hot key's first write after `as_of` is near, so the search now reads forwards as well, and one search serves all keys of a request.
The first version timed out on the 10,000 hottest keys: the service repeats a read with a growing size limit, and every repetition and
retry searched again. A node now remembers how far each search got, and the client sends 1,000 keys at a time.

## Runs

`go run ./experiments/workloads -as-of-keys N as-of`: five nodes, 30,000 offered handoffs/s with deletes, and two scans paced to 50,000 keys/s.
Every key and value was right. Other jobs overloaded the 32 cores, so the times only show proportions. 16 million keys were not run.

| | 1.28 million keys, load average 34 | 1.92 million keys, load average 110 |
|---|---|---|
| One node: keys per second of requests | 122,000 | 62,000 |
| A new node for the last quarter, with four readers of values: the same | 43,000 | 25,000 |
| That node's first item | After 1.4 s, for an age of 20 s | After 3.7 s, for an age of 39 s |
| The 100 hottest keys | 0.05 s | 0.05 s |
| The 10,000 hottest keys | Timeout, before the change above | 29 s |

A late node is limited by reading old values, so a page now has up to eight readers. That change was not measured.
