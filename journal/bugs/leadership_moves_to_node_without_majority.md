# The leadership is repeatedly transferred to a preferred node that reaches no majority (open)

Case: `leadership_moves_to_node_without_majority`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** one ordinary fault. Of five nodes, node 1 has `leader_priority` 2 and node 2 has 1. Node 1 loses its links to nodes 3, 4 and 5, as when its route out of their shared site fails.

**Promise:** CORE-15, and the backoff of SITE-4. Journal/decisions/212 says that the backoff "limits flapping from a flaky link".

**Observed:** about 3 s after each of its elections, node 2 transfers to node 1, which cannot win. Each attempt stops all commits for 0.5 to 1.3 s. One run had 15 further terms in 50 s, with attempts 3.4 s apart. 7 of 7 runs failed; both controls, with node 1 fully cut off, had no further election. With equal priorities nothing happens. No write failed. Only node 2's own backoff slows the loop, and only when it loses the next election.

**Cause:** a higher priority decides (internal/replication/sites/planner.go:222) before the predictions, which alone check that the candidate has round trips to a majority (line 182). `RecordFailedTransfer` (internal/replication/consensus/succession.go:92) runs only for a transfer that times out. Here the candidate's higher term deposes the leader first, and `SetLeader` (planner.go:85) counts only former leaders.

**Elsewhere:** `IsBetterSuccessor` (planner.go:211) also ranks by priority first; not run.

**Fix hint:** require that the target currently reaches a majority, and count a transfer as failed unless the target leads next.
