# The owner of a legacy session

## Problem

The entries of one opening of a 0.2.0 outbox form a [session](150-one-request-identity.md) whose ID is public, and which every principal may use. Its window keeps 1,024 outcomes, so
[any writer could expire a pending entry](../bugs/reader_decides_pending_entry_of_earlier_outbox.md) with 1,025 requests. We had recorded that those requests equal the ones of a copy that has run ahead.
That was wrong: the copy has also sent the pending number. Only the bounded window loses the difference.

## Options

| Option | Verdict |
|---|---|
| Keep the expired numbers as an interval | The writer sends one lower number too |
| Scope the session by a hash of the written key | Rights are arbitrary prefixes, so the scope must determine the key: one row for each container and opening |
| Refuse a second principal | A terminal with new credentials stops, which works with 0.2.0 |
| Expire for each principal, and ask whether that principal ever had the right to the entry | Release 0.2.0 did that. It reads the history of rights, which may be in the archive or lost, and does not stop a writer with the same rights |
| Never expire an outcome of such a session | One row for each handoff, for as long as a terminal keeps its old client |
| The first sender owns the window. Each outcome of another principal is a row of its own, which never expires | Chosen |

The ID is secret until the first commit, so the first sender is the terminal. The upgrade takes the principal with the highest number. A lookup reads the window and then the single row, so
safety does not depend on who the owner is. The owner is one more entry of the window, above every request number, which needs no new row format. The sender precedes the key in the batch's decision,
and a restore or a standby takes it from the record. The session's ID ends in 32 zeros instead of a hash, so that the commit path recognizes it without hashing.

A new request of such a session costs one more probe of the filters, on the prefetch stage. It was not measured. After a change of principal, each remaining entry of that opening leaves a row of about 100 bytes.
A writer can create such rows with new chosen IDs too.

## What remains

**Before the upgrade is finalized.** Take a pending entry n of principal A, and two histories at cluster version 2.

1. Principal B sends 1,025 entries with higher numbers under the opening's ID. Then A sends n, which should execute.
2. A copy of the outbox runs as B. It sends n, which a condition refuses, and then the same 1,025 entries. Then A sends n, which must not execute, since a refusal is final.

A refusal leaves no record, so the ledgers are equal. Release 0.2.0 fixes what the request table keeps at version 2: the 1,024 highest outcomes, and the highest expired number, which are equal too. Once the log is trimmed, no
stored byte differs, and A's request is the same. Every design therefore gives both the same answer, and only `request_expired` is safe.

The second history needs B to have had the right to send n. For a B that never had it, the proof holds only if the history of its rights is unavailable, as after `restore --skip-history`.
Otherwise a search of that history would tell the two apart. We did not bring that search back for the days of an upgrade.

**A guess of the number.** A request with the entry's own number and other content makes it a conflict. The number has 20 random bits and the time of the append in milliseconds, so a request hits with a probability of at most 2⁻²⁰.
Ignoring an outcome of other content is unsafe, because the outcome that a restore rebuilds for an addition has other content than its retry.

In both cases the outbox keeps its entries and stops with `outbox_copied`. Entries that a current client appends have a secret ID, and are not affected.
