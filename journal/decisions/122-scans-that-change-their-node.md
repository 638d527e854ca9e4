# Scans that change their node

## Problem

With the leader killed every 3 s, the profile's scan read 23,000 to 36,000 of 50,000 keys a second. Reading the code showed a cause in the product. Only the node of the first page has a snapshot near `as_of`, and
every node restarts about every 15 s. The next node indexed all writes since `as_of`, and read each changed key's old value from a pruned record of 160 KB. Both costs grow with the scan's age.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Start the scan again, or read pages in parallel, in the generator | It would hide what a user's scan suffers |
| Keep the snapshot across a restart of its node | The client has moved on by then, and a node may not return |
| Undo from the first flush point after `as_of` | The old values still come from large, pruned records |
| Redo from the last flush point before `as_of`, which every member retains as hard links | Chosen. The index covers one flush, and its values are in recent records |

The links cost each node up to one more copy of the store, where before one node paid that. Only a scan of more than 2 s gets them, at most two versions at a time, and none with little free space.

## Measured

`bench --local --profile production --start loaded --fault leader-kill`, on a shared host.

| Run | Keys a second | Median page, ms |
|---|---|---|
| 4 million keys for 36 s, with a saturated disk and a lagging generator | 44,167 | 65 |
| 1.2 million keys for 18 s, without TLS or a cache limit, and with a faster decoder in the generator | 50,000 | 25 |

No run had the full size or a whole pass, and the old build was not run with these flags. The validity check is unchanged.
