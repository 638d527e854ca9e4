# 403. An idempotency key follows its credential

| Option | Verdict |
|---|---|
| Scope the key to the credential | Rejected. Replicas derive the scope from the record, so it needs cluster version 4, and a rotated token would repeat requests |
| Refuse to move a credential within 24 hours | Rejected. Moving one is documented, and removing a pin moves a certificate without naming its next holder |
| Record the former holder in the principal or a new system key | Rejected. Nodes of 0.3.0 take an unknown field for a revocation, and their own moves would be missed |
| Remember the moves that a node applies | Rejected. A restart forgets them |
| Read the changes of the last 48 hours from the ledger, and ask the leader under each former holder | Chosen |

The question is the request itself, under the former principal and authorized at version 1. The leader returns a known outcome before it checks the principal, and otherwise answers that the principal has changed.
It so needs no new message, and works with a leader of 0.3.0.

A request whose credential never moved costs two read locks. A moved one costs a round trip per former holder, for 48 hours.
The read happens at a node's first such request and after a change of the caller's principal, in steps of 64 changes that a timeout does not discard.

The first version answered 503 whenever that read failed. With pruned records and the archive down, a restarted node so refused every keyed request, although no commit may wait for the archive.
Now a request waits 250 ms for the read at most. The node then looks its key up under every principal in its own store, and executes it unless one has an outcome from before the change.
That costs a lookup per principal and request during such an outage. Only a request with such an outcome gets 503, since executing it could repeat it.

A key that the former holder used with another credential also counts as used. [444](444-only-earlier-outcomes-follow-a-credential.md) limits that to the time before the move.
