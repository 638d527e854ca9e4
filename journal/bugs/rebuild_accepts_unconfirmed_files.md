# A node served a copy that no majority had confirmed

Case: `tests/cases/01-store/rebuild_accepts_unconfirmed_files.py`. A model tester found it on commit 1ef112a.

**Symptom (K13).** With one voter of three down, a node copied an altered delta from the other, and returned the altered transaction ID, also after the intact voter was back.

**Cause.** After five seconds without a majority the copy was accepted. Its hash then also counted as a second vote for the altered state.

**Fix.** The node writes `store-unconfirmed` before it uses such a file. It votes and replicates, but evaluates and answers no request and gives no state hash until the voters confirm its whole state.
Its own hash counts as the source's vote there. A contradiction makes it rebuild.

My first version never campaigned, like a damaged node. When the source then stopped and the third voter returned with a shorter log, nobody was elected.
The node now campaigns after two seconds without a leader, evaluates nothing, and transfers the leadership. It is also a source for catch-ups.

**Limit.** If the missing voter must itself copy the state, no independent witness is left, and the copy is accepted.

**Tests.** `tests/TestUnconfirmedCopyVotesAndDoesNotServe`. The case now also recomputes the block's tag, without which the source finds the edit by itself; it still fails on 1ef112a.
The forging tests used a value with a fingerprint, which exposed the edit without any comparison. Their value now has none, and the last part of `TestCatchUpDoesNotCopyTheAlteredStateOfOnePeer` expects the wait.

**Cost.** While the only possible witness is down, the node serves no client, and backups that need its signature fail. Removing the dead member ends both.
