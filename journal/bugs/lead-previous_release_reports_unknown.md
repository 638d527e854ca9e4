# Nodes of 0.1.0 report `unknown` or `pending` for committed IDs

A check of an upgrade saw three such answers, all from nodes of 0.1.0.

It is a bug of that release alone: its `GetTransactionStatus` ignores a failed confirmation by the leader, and answers from its own state.
With three nodes of 0.1.0 and no newer one, a node that had missed a write and ran alone answered 200 `unknown`. The current build answered 503 in the same steps.
No change of another node can prevent that answer. The CHANGELOG lists it among the bugs of earlier builds.
