# Decisions by the text of an error

## Problem

A follower told a final refusal of `upgrade finalize` from an uncertain one by the last words of the leader's message. A reworded message would have turned
"may still take effect" into "nothing has changed". A search of the product for string matches on errors, response bodies and alarms found more.

## Changed

| Decision | Now | Beside release 0.2.0 |
|---|---|---|
| Whether a refused finalize step is final | `Refusal.IsUncertain`, a last byte that is sent only when set | That release rejects the byte, but it forwards no request for version 3, so it never gets one |
| Why a voter has no state hash | `cosign.Refusal`: a status and a constant body, compared exactly | It sends and expects the same bodies. A header with a new code would have needed the old comparison beside it |
| Whether an unreachable voter is reopening its replica | The field `replica_closed` | It omits the field, so `rejoin` gives its general advice instead of "repeat the command" |
| Whether an HTTP request was cut off | The connection records that a read has failed | |

Any other status 404 for a state hash used to mean "this voter can never confirm a copy", which was meant for release 0.1.0. A current node also gives it before its hash service has started.
It now counts as a missing witness, the safer reading.

The last row was a bug. The parser quotes a malformed header line in its error, so a request with the line `EOF` got 503 and the advice to send it again. The first attempt at a test put those letters in `Content-Length`,
and passed with the old code too, because that error quotes nothing.

## Left

| Place | Decision | Why it remains |
|---|---|---|
| `node/repair*.go`, `node/store_review.go`, `engine/errors.go`, `store.IsDigestMismatch` | The kind of damage, from an error's text or a marker file that holds it | The repair state needs a typed marker, with a migration |
| `node/supervisor.go` | Whether a divergence marker is one that an earlier release wrote by mistake | The stored marker has only text |
| `objectstore/s3_credentials.go` | Whether a profile is absent, and whether a parser's error quotes a secret | The INI library has no types for most of these errors |
| `transport/listener.go` | Whether to log a failed handshake | `http.Server` supplies only a log line. Nothing but the log depends on it |
| `testkit`: `localcluster/status.go`, `bench/soak_ledger.go`, `chaos/archive.go` | Which alarm a node has | Alarms have no codes in the API |
