# 23. Principals and revocation

## Problem

Principals must change on a running cluster, be visible to auditors, and cost a request almost nothing. Any node accepts
any request, so the node that authenticates may lag behind a revocation.

## Where they live

They are values of keys that begin with `ff`, written by ordinary transactions. A record kind of their own would have
needed its own snapshot, catch-up, digest and verifier code. Each node mirrors the keys in a table that only moves forward,
because a replica reopens at its last flush point and would otherwise bring a revoked credential back.

Hashing the token, one lookup among 4,000 principals and three key checks take 0.41 to 0.44 µs
(`go test ./internal/access -bench .`, on a loaded machine), so no per-connection cache exists for tokens.

## Revocation on a lagging node

| Option | Cost | Verdict |
|---|---|---|
| Trust the entry node's table | None | Rejected. `chaos --tls --seed 1` failed with it at the first and the fourth principal: a record followed its author's revocation, and a node served a write that began after one |
| A ReadIndex round before each write | A round trip per write | Rejected |
| An implicit condition on the principal's key | A store read per write, 6 to 10 µs on the leader. The refusal would use the request number, also when rights were only widened | Rejected |
| Forward the version of the entry node's table; the leader looks up the key only if a system key was written since | One comparison, about 4 bytes | Chosen |

The leader's refusal is in no request table. It is safe only because it waits for the commit of the change: before that,
a rollback could let a copy of the request commit after the client was told `not_submitted`. The entry node then catches
up, authorizes again and resubmits, so a widened principal sees only a delay.

With the check, two chaos runs of 45 s (seeds 2 and 3: 244 faults, 145 leader changes, 500 revocations) passed. Six
mutations in `mutations_access.go` are each detected.

A read needs no more than a second look at its principal after it has waited for its version. A refusal costs a ReadIndex
round, since the credential may be newer than the node; without it, a token would fail for a moment after `principal add`.

## Smaller decisions

- **A revoked name is never issued again.** A second holder would inherit the first one's request IDs and outcomes, and the
  ledger's `principal` field would be ambiguous. A generation number in that field would solve both but burden every
  reader. `rotate` covers the lost-secret case.
- **One extra key orders all changes.** Conditions on the changed record alone cannot protect the last admin or keep
  credentials unique. The price is that changes commit one at a time.
- **The client creates the secret** and sends its hash. A token made by the server would be lost with a response, and a retry
  could not return it. Replacing a record names its version, so a delayed copy cannot undo a later change.
- **The first admin is a token,** since a certificate's expiry would lock out the operator years later. It is not in the
  genesis record: the nodes know it from a file, and write it to the ledger before its first request.
- **A recovering node copies its peers' table.** With an empty disk it would otherwise show status and metrics to the first
  admin only, who may be revoked, for the whole catch-up.

## Left open

Tokens do not expire. Nothing recovers a cluster whose admins have all lost their secrets, short of a restore under a new
ledger ID. The simulator does not generate principal changes; the sequencer's tests and chaos cover them.
