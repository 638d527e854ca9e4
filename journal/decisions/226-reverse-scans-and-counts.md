# Reverse scans, end keys and counts

**Problem.** The last 10 keys of a prefix needed a read of all of them, and a count transferred every value.

**Bounds.** `start_after` and `end_before` follow the order of the scan. Absolute bounds, as in etcd, would need a second continuation field, and a second paging loop in each client.

**Reverse iteration.** The keys of a block share prefixes, so they decode only forwards. The reverse cursor decodes one index block and one data block into stacks, and needs no change of the table format.
A cursor on top of the forward one, stepping back by entries of the top index, was rejected without building it: each step would hold all the data blocks of an index block, for every run.
With `as_of`, the undo index and its spilled runs take the order of the scan, so a session's key includes the order and the end.

**Counts.** A count is a scan page whose items are not encoded, so it has the admission, the memory bound and the `as_of` of a scan. A count inside the store would save copying the values. It was not built, because the tables store each value beside its key, and the blocks are read in any case.

One node, 1,000,000 keys with 128-byte values, `ledgerkv scan | wc`, in turn, on a shared 32 vCPU machine whose load rose during the runs:

| Scan | Seconds | Output |
|---|---|---|
| Forward | 4.2, 5.9, 7.3 | 145 MB |
| `--reverse` | 4.8, 6.8, 7.1 | 145 MB |
| `--keys-only` | 2.8, 4.1, 4.2 | 16 MB |
| `--count-only` | 1.04, 0.90, 0.81 | One number |

With curl, the first 10 keys took 0.6 to 1.0 ms, and the last 10 took 0.7 to 1.0 ms. Nothing was measured on data that exceeds the page cache.
