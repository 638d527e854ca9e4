# `restorable_version` covered transactions that a plain restore omits

Case: `restorable_version_covers_unsigned_tail`. A model developer reproduced this lead.

**How it showed.** In four runs, a restore omitted 83 to 124 transactions at or below the reported version. `--include-unsigned` kept them, without authentication.

**Cause.** The field was the last archived record. The checkpoint of a sealed chunk's end is in a later chunk, and transactions can commit between a checkpoint's tree and its record.

**Fix.** The node records the checkpoints that it already finds for the lag. It reports the record of the newest archived one, or the version before the first transaction that this does not sign. No read was added.

**Rejected.** An exact value needs a backward scan from the archive's end after each upload, through chunks that may be pruned.

**Test.** `archive/TestCoveredVersionExcludesUnsignedTransactions`, `archive/TestCoveredVersionSurvivesALongOutageInBoundedMemory`, and the mutation `archive-gap/unsigned-tail-is-restorable`.

**Cost.** The field is a lower bound. After a restart, or a loss of the newest objects, it is 0 until a checkpoint that this process has recorded is archived.
The benchmark's `archive lag` now includes the wait for the signature. Its published figures were not measured again.
