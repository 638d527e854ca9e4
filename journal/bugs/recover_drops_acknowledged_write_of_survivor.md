# recover preferred an empty entry of a higher term to an acknowledged write

Case: `recover_drops_acknowledged_write_of_survivor`. Found by a model tester.

**How it showed.** In the schedule of figure 8 of the Raft paper, `recover` exited 0 and the acknowledged ID was `invalid`.

**Cause.** It ordered the survivors as an election does, which is safe only if they intersect every majority.

**Fix.** A record that is not kept must be disproved: by a committed entry of a later term, by a committed record at its version, or by survivors that intersect every majority. Otherwise the command fails and names both logs, and `--prefer` selects one.

**Rejected.** Keeping the record whenever no other record competes would revive a write that the lost nodes may have reported as `invalid`.

**The lead about two competing records.** The unit test shows it with constructed logs, and the same rule refuses it. By reading, real nodes cannot acknowledge the record of the lower term then: a leader creates no record before an entry of its own term has committed. It was not run on real processes.

**Test.** `backup/TestRecoverNeverChoosesBetweenConflictingLogs`, and the mutation `restore-source/higher-term-wins`.

**Cost.** Such a recovery needs a decision by the operator.

The case first had to cut off the second leader within 40 ms of its election. Its proxies now drop that node's data streams, so no peer can get the empty entry. Release 0.2.0-dev still fails it.
