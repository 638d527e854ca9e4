# `rejoin` ignored the commit position of a running node

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/rejoin_ignores_proof_of_running_node.py`.

**How it showed.** Three restored disks were confirmed although the node that answered had committed an entry that they lacked. Reads then differed between nodes.

**Cause.** A running node reported no commit position, because it may commit between the reports of two peers.

**Fix.** A running node reports its applied position, in a field that earlier releases ignore. If nodes wait beside a running one, the plan reads every log a second time, after all commit positions. The proof now also applies during a membership change, if neither voter set can hold the entry.

**Tests.** `tests/TestRejoinUsesTheCommitOfARunningNode` and `rejoin/TestCheckConfirmation`. One row of the latter accepted a commit that no majority of either voter set held. It now expects the refusal, and a new row covers the accepted case.

**Cost.** One more round trip in the command. A node whose replica is closed, or that runs 1ef112a and has joined, still gives no proof.
