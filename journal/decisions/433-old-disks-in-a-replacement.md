# 433. Old disks in a replacement

**Problem.** A replacement trusted the declaration of a silent member ([386](386-reads-before-a-removal.md)). The other members' state is the same whether or not that member has an old disk, so only reading every earlier chunk is exact.

| Option | Verdict |
|---|---|
| A node notes its first version in the archive when it starts | It misses a node that reaches no archive either |
| Read earlier chunks up to a budget | It only narrows the loss |
| The replacement checks the whole ledger | Tried. The case passed, but the new node's copy then follows the ledger's age, and `TestArchiveReadsBesideADeadVoterDoNotGrowWithTheLedger` failed at both ages |
| **The leader checks the chunks before the declaration, and then removes the member** | Chosen. The replacement's readiness and reads are as before, and that test, which counts the new node's reads, passes unchanged |

**Cost.** This gives up part of [decision 171](171-held-versions.md): the leader reads the whole archive for the replacement of a dead member. That member stays a voter meanwhile, for at least 45 minutes per TB, so a cluster of three tolerates no further failure in that time.
After 30 s an alarm names the wait, and `member remove --disk-lost`, which ends it. A leader keeps its reads across failed attempts, but a new leader begins again.
A member that answers needs no such read, and only waits up to a second for the check. A leader of release 0.3.0 makes no check.

**Test.** The mutation `stale-settings/old-disk-ignored` survived the process test in one of two runs of CI. Probably a running node found the damaged chunk by itself, which keeps the member for another reason.
The process test is unchanged, and the mutation now names `TestReplacedVoterMayHoldTheChunksBeforeItsDeclaration`, which has no race.
