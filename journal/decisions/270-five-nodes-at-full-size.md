# Five nodes with 1.2 billion keys each

## The question, written before the machines were borrowed

Do five nodes with 200 GB each carry 30,000 handoffs a second, through leader kills and a rebuild, with a p99 within 1.25 times that of a small state, and within their `memory_budget`?
One host cannot answer it. Five such nodes need 120 GB of `memory_budget` and 110 GB of disk, even with padded values, and a rebuild between them would share one disk and one page cache.
The smallest cluster that can has seven machines: five nodes with 8 cores and 32 GiB, a generator with 8 cores, and an archive with 4, without which the ledger of ten minutes does not fit a node's disk.
The whole procedure passed first on one host, with five processes and 4 million keys.

**The answer.** They carry the rate, and every answer and file was right. **The ratio of 1.25 is not met, and these machines cannot measure it:** the hypervisor's steal time decided every wait.
**No rebuilt node was seen to serve.** Two faults that only this size shows each sent it into a second comparison of 16 minutes or more; [271](271-the-voters-hash-of-a-large-state.md) fixes the first and describes the second.
[experiments/fullsize](../../experiments/fullsize/README.md) has the commands.

## Building the state

| Option | Time for 1.2 billion keys | Verdict |
|---|---|---|
| The API, as in [89](89-the-full-size.md) | 60 to 90 minutes, estimated | The machines would idle. It also writes 200 GB of ledger |
| `restore` of a generated backup | Not tried | It copies the rows on one core, into one ideal run |
| **Each node writes the tables of a planned layout, and starts a ledger on them as `restore --skip-history` does** | 2:45 to 4:36 on 8 cores | Chosen. It needs three small exported functions of the engine and the store |

The state is that of the production profile: 600 million containers and 600 million scattered events, with values of 148 bytes. Each handoff deletes one event, and 2,000 linearizable gets a second run beside them.
The measured layout had three tiers of 19 runs, each partly consumed, above a bottom run with two thirds of the keys: 58 runs in about 2,740 tables, and 15.6 GB.
The engine gained wide tiers meanwhile, and the first tier then grew until the store had 126 to 145 runs. The builder's default is now two wide tiers, which no cluster has run.

A scan of the final state would take hours. Each node instead audits its ledger, sums its transactions for a comparison with the answers, and hashes every row of its newest snapshot, in 2:36 to 5:21.
A wrong lookup would put a wrong replaced hash into the ledger, and the rows would then differ from the recorded digest. The first such comparison failed because the benchmark kept only 32 bits of a term.

## What the runs do not show

| Difference from a real cluster | Effect |
|---|---|
| Values are mostly zeros, so a key takes 13 bytes of disk | Deltas, compactions, the archive and a rebuild's copy have a fraction of their bytes. Each lookup decompresses 16 KiB, which took 9% of a node's CPU time |
| Tables older than a minute are evicted from the page cache | The hit rate is a setting here, and was 4 to 8% |
| Each initial key has one row, and there are no old tombstones | A real store has about half as many rows again, and more filters and fingerprints |
| The ledger starts without history | No history reads, receipts, watchers, scans or documents ran, and all terminals shared one principal. The deletion index waited for the first archived snapshot, so no tombstone expired |
| That snapshot's upload and state hash ran throughout both long runs | A real cluster has them for one hour a day |
| The network is a software tunnel with a round trip of 2 ms or more | It takes most of a core on the generator. In the first long run the nodes also compressed their peer traffic, which took 8% of a leader's CPU time |
| The hypervisor withheld up to 59% of a machine's time, and that changed within seconds | See below |

## Ten minutes with faults

Both runs killed the leader at each of nine full minutes and restarted it after 1 s. Node 5 was wiped, and did not return within the window, so **each later kill left a bare majority**.
Times are in milliseconds. Both passed every check of the README, on all five nodes.

| | First: 425f8ab1 | Second: 65e55efe |
|---|---|---|
| `memory_budget`; attempt timeout; wipe at | 24 GiB; 300; 150 s | Default, which may grow to 24 GiB; 3,000; 30 s |
| Committed; refused by design; unknown or unsent | 17,823,591; 180,185; 0 | 17,819,530; 179,594; 0 |
| Wait: p50 / p99 / p99.9 | 31 / 12,517 / 19,137 | 48 / 5,374 / 10,158 |
| Longest commit gap | 483 | 255 |
| Steal time of the generator | 15% | 32% |
| Forwarded round trip inside the nodes: mean / p99 | 15 / 93 | 12 / 72 |
| Lookups that read the device, per handoff | 1.91 | 1.97 |
| Device reads per serving node | Up to 36,000/s in 10 s, as the terminals gathered on few nodes | 14,100 to 15,800/s, or 0.48 to 0.53 per handoff |
| Bytes written to the device per handoff and serving node | | 1,459 to 1,555 |
| CPU per handoff, all nodes, µs | 601 | 623 |
| Peak resident memory, GiB | 18.6 in the window; 23.2 seven minutes later | 9.0 in the window; 13.0 when idle, with all fingerprints |
| From a restart until ready, s | 1.0 to 3.8, median 1.2 | 1.3 to 9.1, median 2.2 |
| Rebuild, from the wipe | Current after 13 minutes, but unconfirmed; stopped there | Files copied after 2.3 minutes, base confirmed after 26, current after 27.5, but a delta unconfirmed; stopped there |

In the second run, the waits follow the generator's steal time. A row has the medians, over its 10 s intervals without a fault, of their median second:

| Generator's steal time | Intervals | p50 | p99 |
|---|---|---|---|
| Below 15% | 15 | 20 | 92 |
| 15 to 40% | 15 | 27 | 115 |
| 40% or more | 20 | 140 | 1,716 |

Steal time does not explain everything. After the kill at 480 s, the restarted node needed 9 s, and the three others committed 28,000 a second with the leader's machine nearly saturated. The p99 was 3.5 s for about 15 s.
A restart opens the store in 0.2 to 1.3 s, and then reads 3.5 GB of filters beside the replay.

The first run had a p99 of 36 to 148 in each 10 s of its first three minutes. After the wipe, each kill made the majority depend on a machine with a slow disk and up to 46% of steal time, and waits reached 7 s.
In its last 30 s the nodes were half idle and the waits reached 24 s. The generator's heap had grown towards 23 GB, on a hypervisor that supplies memory on demand, which is the probable cause. That heap is now fixed and mapped in advance.

## Beside a small state

Runs of 60 s without faults or an archive alternated between 2 million and 1.2 billion keys. Each followed a start by about 45 s, so the large state had few fingerprints. Their checks omitted the pass over the rows.

| Pair; build; attempt timeout | Small: p50 / p99; generator's steal time | Large: p50 / p99; generator's steal time |
|---|---|---|
| 1; 399b2c6b, on other machines; 300 | 27 / 115; 12% | 8,356 / 23,593; 12%, and 55% for 15 s of the warm-up, whose backlog lasted |
| 2; 65e55efe; 300 | 4,112 / 14,877; 27% | 18 / 175; 14% |
| 3; 65e55efe; 3,000 | 43 / 836; 27% | No result: one node lost half of its time, and the backlog outlasted my script |
| 4; 65e55efe; 3,000 | 13 / 53; 8% | 17 / 110; 11% |

**Only pair 4 has two calm runs, and its ratio is 2.1.** There the lookup stage had a mean of 1.43 against 0.20 and a p99 of 9.6 against 1.2, the forwarded round trip a p99 of 19.9 against 19.3,
and a handoff cost 550 µs of CPU time against 373. The large state read 2.04 blocks from the device per handoff. The small state was not run with faults.

**Wrong guess:** that good machines can be selected. I kept six of 14 whose steal time was at most 5.5% in a local test. The generator's had 0.1% then, and 27% six minutes later.
Once a stall passes the attempt timeout, 4,000 TLS reconnects keep the generator saturated, so the later runs wait 3 s.

## Fingerprints after a restart

A node loaded 0.4 to 0.7 GiB of fingerprints a minute, since it reads at most 128 MiB of rows a second. The containers need 7.9 GiB, which three nodes reached 14 to 15 minutes after their last start, mostly idle. **A node reads the device twice per handoff at first, and more than once until then.**
No process lived that long under load. The profile with 16 million keys loads them in seconds, so its count of reads is that of a cluster without recent restarts, which these runs neither confirm nor refute.
For the same reason, the memory of the steady state was reached only without load.

## Next

- Repeat the comparison on machines with dedicated cores, with 20 minutes of warm-up, and with the wide layout.
- Run one local node on as many random values as its disk holds (`init --values random`), to check the emulation's hit rate. That was not done.
- Load fingerprints faster, or keep them across a restart. Let a restarted node replay before it loads the filters of its lower tiers.
- No rebuild has converged under load at this size, since these disks hold only ten minutes of it.
