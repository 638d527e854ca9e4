# Partitions and cursors of watches

**Problem.** One consumer barely exceeded the write rate, a watch took one prefix, and a ledger accepted any other ledger's position.

**Partitions.** Hashing the transaction ID would keep transactions whole, but would send the writes of one key to several consumers, which a sink cannot order. Hashing each key keeps the order of a key and divides a transaction. The hash is CRC-32 because the standard libraries of Go, Python, Java and Node have it.

**The cost of filters.** The live reader served one watcher of each prefix outside its budget, which was safe because a key has few prefixes. With lists of prefixes, 10,000 watchers can all differ and all match one key.
A prefix now has an exempt share of 2: one whole watcher beside one complete set of partitions. Other filters are encoded only while the budget has room, and are charged for it. The throughput of partitioned consumers was not measured.

**Cursors.** Putting the ledger into each event's `id` would protect every consumer, but would break programs that parse it as a transaction ID, and their reconnects to a node of release 0.2.0 during an upgrade. The header `Ledger-Id` alone refuses a restored ledger too.
The cursor `ID@LEDGER_ID` is therefore optional. The genesis record lists the ancestors and their restore points, which decides whether a cursor has survived.
