# Replay at 600 MB/s

**Problem.** The targets on 16 cores were 3 GB/s for `audit verify` and 600 MB/s for `audit replay`, and neither had been measured in bytes. In a profile of replay, the comparison sort took a third of the CPU time, mostly in cache misses,
and one goroutine read every chunk for the second time.

`BenchmarkAudit` ran alternately, three times each, on a 32 vCPU machine with a load average of 28 to 75. The ledger was a directory in the page cache.

| Build | 4 cores, 2 million records | 16 cores, 6 million records |
|---|---|---|
| Before | 212, 219, 233 MB/s | 605, 590, 624 MB/s |
| The workers make the second read, and hash a span without decoding it | 215, 225, 225 | 600, 653, 714 |
| Also a radix sort of 16-byte items, seven key bytes at a time | 276, 301, 301 | 728, 591, 678 |

The first row is converted from records per second. The radix sort gains 30% where the cores are the limit. On 16 busy cores, its gain is within the noise. The second read was moved for an archive in a bucket, where one connection
would be the limit; that was not measured. With 12 million records, the final build replayed 747, 777 and 801 MB/s, and verified 2.7, 3.0 and 3.3 GB/s.

Verify spends over half of its time in SHA-256, and about 1.45 µs per record, which would allow 4 GB/s on 16 idle cores. It was not changed. A hash of several records at once with AVX-512 would be the next step.
In replay, the reading of the runs' blocks and the visit of the keys are each on one goroutine, and each would limit it to about 2 GB/s. A day of 1 TB has about 70,000 runs and needs one more merge pass, which no run included.
