# 22. TLS on both ports

## Problem

Both ports were plain HTTP. TLS has to bind a peer to a cluster and a node ID, reload without a restart, and survive
4,000 terminals that reconnect at once, without adding to the commit path.

All figures come from a 32 vCPU machine that other jobs held at a load average of 30 to 170. Times of waiting are
therefore no result here; CPU profiles and memory are usable.

## Peer identity

| Option | Verdict |
|---|---|
| Host name in the certificate | Rejected. `--peer-route`, NAT and many nodes on one host all break it, and it names no cluster |
| Pin each member's key in `trust.json` | Rejected. Renewal would need a ledger change, and an operator's CA would mean nothing |
| CA chain plus the URI `ledgerkv://LEDGER_ID/node/ID` | Chosen. One CA may serve 300 clusters, a new member needs no change on the others, and a restore under a new ledger ID excludes the old members |

The accepting side checks the chain in the handshake and the URI per request, against the sender header. It can then
send its reason, which an alert could not.

`tls.Conn` lacks three things that the transport relied on: a vectored write (each frame header would be a record and a
system call, so a 16 KiB buffer replaces it), a `Close` that never blocks (it writes an alert, for up to 5 s if the peer
is paused, so the socket below is closed), and the descriptor for closing first at exit.

## Reloading

A polling goroutine would wake 1,500 idle nodes every second, and SIGHUP needs a hook in every renewal tool. A handshake or
a metrics scrape rereads the files instead, at most once a second. Files that are invalid together are ignored, which
also covers the moment between replacing the key and the certificate.

## Handshakes

CPU per handshake, from `go test ./internal/api -bench Handshake -benchtime 3000x -cpuprofile`, P-256 and X25519MLKEM768:

| | Server | Client |
|---|---|---|
| Full | 0.38 ms | 0.80 ms |
| Resumed | 0.46 ms | 0.61 ms |

Wrong guess: that resumption would absorb a reconnect storm. TLS 1.3 repeats the key exchange, and the signature that it
saves is 0.06 ms. The server gains nothing measurable, so ticket keys are not shared between nodes. The Go client
resumes anyway, since it saves a chain verification. Plain X25519 was about a fifth faster in elapsed time; the
post-quantum default stays.

What helps is not to handshake at the moment of failure: the Go client keeps a standby connection. The plain driver does
not, and its 800 handshakes after a node's death cost the load generator about 0.6 s of CPU, which real terminals would
spread over 800 machines. `bench --tls` with a fault gives the generator more processors for that reason.

The server computes at most four handshakes at a time. The slot is held from the complete ClientHello to the first write,
so a slow client holds none. Four of eight processors follows from arithmetic only: 400 handshakes then take 38 ms and
leave commits running, where no limit stops all requests for 19 ms. `bench --local --tls --rate 5000 --fault reconnect-half`,
alternating, gave a p99 of 469, 338 and 512 ms with a limit of two, and 344, 1,491 and 381 ms with none. That is noise; the
comparison needs an idle machine.

Node CPU per transaction at 5,000 tx/s, alternating: 1,270, 815 and 1,124 µs plain; 1,128, 929 and 939 µs with TLS. The
difference is below the noise. Peak memory of the largest node rose from 193-204 MiB to 222-239 MiB.

## Memory before authentication

4,000 connections that each sent 31 KB of an unfinished ClientHello raised a node's resident memory by 231 MB, 58 KB each.
The first version limited only the bytes and the time of a handshake, so the connection limit of 65,536 allowed 3.8 GB.
Both ports now also limit the count of unauthenticated connections, and close the oldest. Refusing the newest would let
idle sockets lock out members. The same 4,000 connections left 256 open on the peer port, and none on either after 12 s.
