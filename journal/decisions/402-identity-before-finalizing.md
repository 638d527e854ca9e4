# 402. Order and sessions before the finalize step

## `after`

| Option | Verdict |
|---|---|
| Refuse only `after` 0, and accept the previous line's number | Rejected. The second line of a stream could still follow a higher number |
| Let a new leader check the order at version 2 | Rejected. A leader of 0.2.0 can be elected at any time, so the refusal and the clients' fallback are needed anyway. An outbox's session is also spread over 32 clients there |
| Refuse every `after`, and let the shipped clients send again without it | Chosen, as [370](370-the-final-checks-of-release-0.3.0.md) proposed |

The clients remember nothing, so each batch is sent twice until the finalize step, and states its order again from then on. Without `after`, a proxy that alters one line can let later ones pass it, as in release 0.2.0.
The clients of 0.3.0 have no fallback, and nothing in a request identifies them. Their outboxes wait, and their streams and imports fail, until they or the cluster version are upgraded.

## Sessions in a ledger that 0.2.0 restored

| Option | Verdict |
|---|---|
| Accept a session whose date follows the restore | Rejected. A label's date is the client's own claim, and an outbox has none |
| Accept a session whose `first_ledger` is this ledger | Rejected. A disk image of an outbox states that too |
| Each client falls back to a chosen ID with the tag | Rejected. It changes four clients, and helps no outbox and no program that uses HTTP |
| Look up the session's claim | Rejected. A claim is a refusal, which a restore can drop |
| Read all sessions without the tag once, and refuse only those | Chosen. The set is usually empty, and never grows |

Imports stay refused there. An import has a row under the tag or without it, depending on its flags, and both can still change.
