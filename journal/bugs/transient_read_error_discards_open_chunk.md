# A transient read error moved the intact open chunk away

Case: `tests/cases/09-disks/transient_read_error_discards_open_chunk.py`. A model tester found it on commit 1ef112a.

**Symptom.** After EIO during one start of every node, the cluster never started again.

**Cause.** `chunkstore.Open` cut or moved a file for any damage, and counted EIO as damage.

**Fix.** `Open` fails without a change if it cannot read a file that it would cut or move. The node waits until the file is readable, or a peer is known to have its records; see [the unreadable table block](unreadable_table_block.md).

**Tests.** `chunkstore/TestOpenChangesNothingBecauseOfAFailedRead` fails the reads from each one on. `tests/TestClusterResumesAfterReadErrorsOnEveryNode`.

**Cost.** A one-node cluster whose open chunk stays unreadable waits for an operator.
