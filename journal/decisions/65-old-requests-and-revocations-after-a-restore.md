# Old requests and revocations after a restore

## Requests

journal/48 retired every client ID that the source knew. A client whose only request was refused after the last snapshot, or whose first
commit followed the backup, was unknown, and its retry executed. No rule on the restored state can cover those: the request itself must show
that it was made for the new ledger.

| Option | Unknown clients | Cost |
|---|---|---|
| Retire known client IDs (0.1.0) | Execute | Rewrites every row of the request table |
| Also require the header `Ledger-Id` on writes | Execute as soon as the operator distributes the new `ledger_id`, because a terminal then resends its queue with the new header | A flag in the forwarded request |
| Require the ledger's tag in the client ID (chosen) | Never execute: the tag did not exist when the old cluster answered | Each terminal changes its client ID once. One substring search per new request, in restored ledgers only |

The header was my first design. It belongs to the connection, and the promise belongs to the request. journal/48 rejected the tag because "a terminal
that generates its IDs needs new code". It needs none if the tag may be anywhere in the ID, since the configured name can then carry it.

The Go client could learn the ledger ID before its first write, but every cluster would pay a round trip or nine bytes per record. It instead takes the
tag after the first `ledger_restored`, and only for an ID that it generated. That is safe because a client accepts answers from one ledger only.
A stream that mixes generated IDs with the caller's could then execute out of order, so it splits a batch at such a change until one generated ID has committed.

An import's client ID is a hash of its rows, so a new import cannot be told from one that the old cluster ran after the backup, perhaps the one that the
restore was meant to remove. It stops and names `--after-restore`. A principal whose name has the tag cannot have sent an old request either, so the
tag counts there too. The new admin is such a principal and imports without the flag, and a terminal whose client ID cannot change can be given one.

## Revocations

`restore --to` printed a warning and made a revoked token valid again.

| Option | Verdict |
|---|---|
| Refuse the restore | Blocks the restore exactly when a stolen credential wrote the wrong data |
| Keep each principal's last record | Also keeps the rights and credentials that an attacker added, and needs a signature, so it misses the unsigned tail |
| Intersect the restored record with every later one (chosen) | Can only remove, so any trace counts: unsigned records, a survivor's replaced entries, and a later snapshot where records are missing |

A rotation leaves an empty intersection, and a record needs one credential. It gets the hash of a discarded random token, and the command says to rotate it again.
The changes are ordinary transactions of principal `(restore)`, so the history of a principal shows them, and a second restore intersects them like any other.
