# `recover --prefer` on a stale survivor dropped a log that continued it

A lead of a model tester, without a script.

**How it showed.** In a Go test, the command succeeded without the later write of the other survivor, although the logs did not conflict.

**Cause.** A log counted as a continuation only in the same term or with a later commit, and the flag excused the loss of every other log.

**Fix.** The flag gives up only a log that lacks the last entry of the preferred one and has not committed that index. A conflict among the others fails the command.

**Test.** `backup/TestPreferringAStaleSurvivorDropsNoLogThatContinuesIt`, and the mutation `stored-ledger/prefer-drops-continuation`.

**Cost.** To discard a continuation, the operator omits its directory.
