# `audit extract` succeeded across a gap

A lead of a model tester, without a script.

**How it showed.** With a chunk deleted from a backup, the command exited with status 0.

**Cause.** It copied the listed chunks without comparing their ranges.

**Fix.** It fails at a gap or an overlap, if `--from` precedes the first chunk, and if `--to` follows the last sealed one without an open chunk.

**Test.** `tests/TestExtractRefusesAGap`, and the mutation `stored-ledger/extract-across-gap`.

**Cost.** A location with gaps from `--skip-history` needs `--from`.
