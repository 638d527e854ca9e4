# Going back to 0.2.0 with a damage marker stops writes (open)

**Found by** a model tester, in three of three runs.

**Cause.** Release 0.2.0 allows a rebuild from the node's own files only if the marker's text ends like a rejected block. The [versioned marker](../decisions/185-typed-repair-state.md) is JSON, so that release waits for a peer. With one voter down and the other behind the WAL, there is none.

**Why it is open.** It needs a downgrade in the middle of a repair and two further faults, and nothing is lost. Writing the old text until the upgrade is finalized would fix it, and was not tried.

**Test.** The case of this name, as an expected failure.
