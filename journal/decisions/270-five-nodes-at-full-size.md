# Five nodes with 1.2 billion keys each

## The question, written before the machines were borrowed

Do five nodes with 200 GB each carry 30,000 handoffs a second, through leader kills and a rebuild, with a p99 within 1.25 times that of a small state, and within their `memory_budget`?
One host cannot answer it. Five such nodes need 120 GB of `memory_budget` and 110 GB of disk, even with padded values, and a rebuild between them would share one disk and one page cache.
The smallest cluster that can has seven machines: five nodes with 8 cores and 32 GiB, a generator with 8 cores, and an archive with 4, without which the ledger of ten minutes does not fit a node's disk.
The whole procedure passed first on one host, with five processes and 4 million keys.
