# A copied log let two of five voters elect a leader, which lost acknowledged writes

- **Found by:** a model tester, as a regression of c1755831. The earlier copy from a closed replica had the same flaw. No release copies logs.
- **How it showed:** nodes 4 and 5 were added while node 3 was down. Node 3 rebooted and copied the log of node 2, which then elected it. Its term replaced writes that nodes 1, 4 and 5 had committed.
- **Cause:** the copy carried no commit index. Raft applies only committed configuration changes before it campaigns, so node 3 held every change and still counted the voters 1 to 3.
- **Fix:** each part carries the commit index of its source, as a `MsgApp` does. An open replica takes it from Raft, a closed one from its WAL, and one with unreadable blocks from the salvage. The WAL stores it atomically with the entries, so it survives a crash of either node. A part without it is ignored.
- **Sibling, found by reading:** a part also carries the source's term. Raft acknowledges its commit index to any leader of its term without comparing entries, and a leader of an earlier term than the source's may lack them. The model in package `rejoin` now adopts that term too.
- **Tests:** `TestNodeAppliesTheMembershipChangesOfACopiedLog`, `TestCopyStoresTheCommitIndexAndTermOfItsSource`, the mutations `elections/copy-omits-*`, and the case of this name.
- **Wrong guess:** the first design committed all but the last change in the receiver's log. That suffices for Raft, but a recovery query also assumes that the previous voters elect nobody once a checkpoint follows the last change.
- **Why the simulator missed it:** with the fix, 50 membership seeds passed 25 parts to Raft, 16 of them with several changes, so the seeds do make such copies. A loss also needs a partition that separates a majority of the outdated voters from a majority of the current ones until the election. Most faults last under 300 ms, and no check compared a candidate's voters with its log. `checkCandidateMembership` now does so at every pre-vote. Without the commit index it fails membership seed 63, one of the first 125.
- **Cost:** two integers per message.
