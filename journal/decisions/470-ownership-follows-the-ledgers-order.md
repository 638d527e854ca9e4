# 470. The owner of an outcome follows from the ledger's order

**Problem.** [403](403-a-key-follows-its-credential.md) and [444](444-only-earlier-outcomes-follow-a-credential.md) guessed three facts: the holder of a common name at a pin, the order of a refusal and a move with equal times, and the age at which a move stops to matter. Four wrong answers followed.

**Rule.** An outcome under another principal is the caller's exactly if it was decided before a version at which the caller's credentials ceased to resolve to that principal.
If the node can neither prove nor exclude that for an outcome of the same content, it neither returns that outcome nor executes. The answer is `timeout` with an unknown outcome and a message that names the cause, unless a proven outcome or one of the caller's principal has that content.

| Fact | Option | Verdict |
|---|---|---|
| All | Undo 403 | Rejected. A retry after any move would execute twice again |
| Holder | Look a pin's common name up in the present table | Removed. It caused two of the wrong answers |
| Holder | Record gains as well as losses, and undo them from the newest, resolving both credentials at each version | Chosen |
| Order of a refusal | Store its version | Not built. Replicas would store other rows, which needs cluster version 4 |
| Order of a refusal | On equal times, count it unless the caller's principal has an outcome | Rejected. A first attempt could get another principal's refusal |
| Order of a refusal | Batch times never decrease, so unequal ones prove an order, and equal ones leave it unproven | Chosen |
| Age of a move | 48 hours by the majority's clock | Removed. Keys expire by `ForgottenDates`, which resists jumps |
| Age of a move | Keep it while the request table can hold a key that precedes it | Chosen |

**Cost.** While the ledger's time is ahead of the clocks, all batches have one time. If both a refusal and a move fall into that period, an equal request of the moved credential has an unknown outcome until the key expires.
A node drops old moves only when it reads new ones, so a moved credential keeps its local lookup per former holder until then. A pinned certificate now makes the node read every change of a principal, as one with a common name did. Nothing was timed; requests without a key are unaffected.

**Limits.** Credentials of one principal share its keys, as in 444. After a restore with `--accept-missing-history`, a certificate may have had a pin that the ledger does not show, so its outcomes under a common name from before such a change are unproven. No test covers that combination.
By reading, a key that expires between the node's local lookup and the leader's, and that the former holder uses again within that round trip with equal content, is still attributed to the caller.
