# 444. Only earlier outcomes follow a credential

**Problem.** [403](403-a-key-follows-its-credential.md) took any outcome of a former holder, also a later one, and noted no former holder if the ledger lacked its previous record.

## Which outcome answers

| Option | Verdict |
|---|---|
| Undo 403 | Rejected. A retry after a move would execute twice again |
| Ask under the caller's principal first | Rejected. A later key of the former holder would still suppress a first attempt, and the answer to a retry could change |
| Compare the version in the leader's answer | Rejected. A conflict has none, and a refusal has only a lower bound, which is 0 for a failed addition |
| Date the outcome in the entry node's own request table | Chosen |

A node that has applied the move has every outcome that precedes it. A commit is dated by its version, and a refusal by the expiry time in its row, so no format changes.
A refusal with the very time of the move counts as earlier. The outcomes that count are a fixed set, and the oldest holder with equal content answers, so a retry keeps its answer through further moves.
A conflict is the answer only if neither a former holder nor the caller's principal has that content.

A moved credential now costs one local lookup per former holder and line, and a round trip only for a key that was used. Before, it cost a round trip per former holder. Neither was timed.

## A previous record that the ledger lacks

| Option | Verdict |
|---|---|
| Count that principal as a former holder of every credential | Rejected. Unrelated principals would get its outcomes and conflicts, which is a new wrong answer |
| Write the old record again before the change | Not built. It changes the ID that the change is conditional on, and nodes of 0.3.0 would not do it |
| Read the record from the restored snapshot | Not built. A node does not keep that snapshot |
| Neither execute nor answer a request whose key and content equal an earlier one of that principal | Chosen |

Such a request gets `timeout` with an unknown outcome, and the node logs why, until the key is forgotten after 24 hours. Other content executes, and the caller's own outcome wins.
It can be another client's first attempt, which then needs another key. It affects only callers with a certificate, or whose principal has changed since.
A first version answered 503, whose outcome `not_submitted` is misleading for a request that may have committed.

**Limit.** Tokens of one principal share its keys, so a moved token also inherits those that another token used before the move.

[470](470-ownership-follows-the-ledgers-order.md) replaces the treatment of equal times, of pins and of the 48 hours.
