# Replay in parallel and from a saved state

**Problem.** `audit replay` ran on one core at 42 MB/s and always started at version 1, so replaying yesterday would take 100 days after a year. It must print keys in order, and use bounded memory.

| Option | Verdict |
|---|---|
| Partition the keys by hash | Not built. The output needs a merge anyway, a rule relates keys of different partitions, and one hot key fills one partition |
| Check the links with a keyed multiset hash, and sort only the surviving writes | Not built. It would write far less, but needs a second pass over the ledger, cannot locate an error, and cannot check rules |
| Sort runs in parallel, and merge by key ranges from a sparse index of each run | Rejected by arithmetic: a day's runs need 800 MB of index at 64 KiB per entry |
| Sort runs in parallel, and cut the merge into jobs at block ends while streaming | Chosen |

The merge takes blocks in the order of their last writes, so a job is complete through the last block taken, and needs no index. A cut may fall inside a key. Workers sort a job and check each write against its predecessor;
one goroutine checks the first write of each job and the rules, and prints. A day of 1 TB gives about 70,000 runs, so it needs about one more merge pass, which these measurements do not include.

**The saved state** is one more run, with a first block for what is not a key: the digest, the rules, the tombstone horizon, the Merkle root and a kept checkpoint. It omits expired deletes, or it would grow with the ledger's age.
A later write may therefore name any version through that horizon for a key that the state lacks. A replay from version 1 checks that one link more strictly.

**Verify** scanned each chunk's predecessor a second time, for the root of the first checkpoint, which was a third of its CPU time. The join now checks that root with the scan that it already has.

**Ranges after a membership change** read every earlier chunk to learn the keys. They now try the archive's handovers first, which are signed and need no trust.

**Found by a model tester.** `verify --to` of a range before a restore failed, because it required the restore's genesis record.

**Not done.** A replay cannot start from an archived snapshot, so an auditor's first one still starts at version 1. `audit members` still reads every chunk of its range, since an archive could omit the last handover unnoticed.

## Measurements

On a machine with a load average above 50, one run of 5 million records with 16 processors replayed 1.2 million records a second.
