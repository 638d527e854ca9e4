# A second verifier, and an auditor's check of the audit

## Is the format page sufficient?

verifier/ was written from docs/internals/ledger-format.md (with the user manuals, to run a cluster) before any Go source of ledger/
or audit/ was opened. On its first run it accepted a real ledger of 334 records in 21 chunks (TLS, a non-ASCII name, member
IDs 1, 3 and 4, elections, deletes, binary values, principals, a replaced member), a kept checkpoint, a receipt and a
consistency proof. The restored ledger also passed on its first run. So the page was sufficient to accept. It was not
sufficient to refuse the same input; comparing with the Go source afterwards gave these changes:

| The page | Fact | Change |
|---|---|---|
| Open chunks before the last are complete | Go accepts a partial footer, and a sealed chunk after them | Page and Python |
| The last open chunk can end inside a frame | A damaged length looks the same and hides later records; the rule was only in audit.md | Page and Python |
| Nothing on a write that replaces with previous version 0 | Go refuses it | Page and Python |
| At most one write per key | Only `audit replay` checked it | Go, and check 4 |
| "Letters, digits" | Categories L and N; I had guessed L and Nd | Page and Python |
| "Ascending IDs from 1" | Gaps are allowed | Page |
| Case of the key hash, type of `from_version`, an empty ledger, whether grants are checked | Unstated | Page |
| A later kept checkpoint rules out a fork by former keys | False for proofs; see below | All three |

Remaining differences: Go accepts an uppercase key hash, leading zeros in a transaction ID, duplicate fields in trust.json
and a kept note without its chain. It also searches an incomplete frame for a later one. Python does none of these.

## Who can forge what

**Former voters could extend a kept checkpoint.** A proof brings its own chain, and nothing compared it with the kept one.
Removed nodes that know the true tree could append records, sign with an empty chain and pass `ledgerkv checkpoint`, which
then replaced the kept note with theirs. The signer check closes this. TestFormerVotersCannotExtendKeptCheckpoint fails without it.

For receipts, merging the kept chain into the receipt's is not enough: former voters would sign a tree size from their own
time. So `receipt verify --checkpoint` refuses all earlier signers, and a genuine old receipt must be requested again.
With trust.json alone, no verifier can know of a removal.

**Anyone can write a ledger that is all unsigned tail**, and it verifies with status 0. Refusing a long tail was rejected: the
forger chooses the times, and a restored ledger starts with a long honest one. The tail is never empty either, so its
record count did not tell the cases apart. The result now has `unsigned_transaction_count`, and a line of text unless it is 0.

**A foreign file in an archive was skipped.** The audit commands now name it. A restore still ignores it.

## Checkpoint delay

Five idle nodes on a shared machine, four trials each; seconds from the commit until a follower serves a checkpoint that covers it.
Except in the first row, the commit follows another by 50 ms, so it misses that one's checkpoint.

| Case | Before | After |
|---|---|---|
| First commit after idleness | 0.01 to 0.02 | 0.01 |
| Last commit before idleness | 0.59 to 0.90 | 0.45 to 0.46 |
| The same, two followers paused | 0.46 to 0.95 | 0.44 to 0.48 |
| Leader killed or terminated at once | 0.01 | 0.01 to 0.10 |
| Leader paused at once | 1.26 to 1.27 | 1.29 to 1.36 |

The leader set no timer for the next signature request and slept until its heartbeat. It sets one now. The last row is the
idle election timeout of 1.25 s.

## Other checks

- 600 random changes to the real ledger (flip, remove, swap, insert, append, truncate, missing, foreign): the verifiers gave the
  same verdict on all, without a crash. 532 were refused with the file named, and `audit compare` named the same version. The
  other 68 removed, shortened or extended the last open chunk, as a crash does; only a kept checkpoint shows lost records.
- `audit replay` equalled a state built from `audit export` at each of the 334 versions.
- LibreOffice Calc evaluated none of 19 formula-like keys and values with comma, semicolon or tab as the separator, and did evaluate a
  control file. With space as the separator it evaluated four cells. Encoding every value with " -" or " =" would make
  ordinary text unreadable, so audit.md names the separators.
- Peak memory of `audit verify` with 1 MiB chunks on 32 cores: 43 MiB for a ledger of 15 MiB, 83 for 148, 86 for 591.
