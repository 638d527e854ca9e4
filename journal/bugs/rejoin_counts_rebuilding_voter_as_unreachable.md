# `rejoin` advised `recover` while a voter rebuilt its store

- **Found by:** a model tester. Commit 1ef112a has it too.
- **How it showed:** with one node down and one rebuilding, the refusal advised `recover`. The same command succeeded after the rebuild.
- **Cause:** `CheckConfirmation` did not distinguish a closed replica from a node that is down.
- **Fix:** if the closed replicas would complete the majority, the refusal gives their reasons and says to repeat the command. A diverged node never reopens, so it now reports another error. The conditions of a confirmation are unchanged.
- **Test:** `rejoin/TestCheckConfirmation` and the case of this name.
- **Rejected:** a new state, because the API documents the states as an enumeration. The node's state stays `unreachable`.
