# A reopened replica forgot the agreed time, and followed its slow clock

Case: `tests/cases/01-store/reopened_leader_takes_slow_clock.py`. A model tester wrote it for a known limit.

**How it showed.** The leader's clock became 3 s slow, and its disk filled. After the disk was freed, it led beside a silent voter, and every record was 3 s early.

**Cause.** Each opening of the replica created a new `ledgerclock.Clock`, although the process and its monotonic clock had continued.

**Fix.** The node owns one `Clock`, and passes it to each replica that it opens. The peers' readings are discarded, and the agreed time remains. A [restart of the process](restarted_leader_takes_slow_clock.md) still loses it.

**Test.** `consensus/TestReopenedNodeKeepsTheAgreedTime`, with the mutation `clock/reopened-node-forgets-time`. Only the case covers that the node passes its `Clock`.

**Cost.** None.
