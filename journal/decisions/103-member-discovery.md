# Member discovery

## Problem

A client kept the endpoints that it was given. Replacing the fifth node stranded every terminal whose `endpoints` file had not been rewritten.

## How a client learns of a change

Only the last option was built.

| Option | Verdict |
|---|---|
| Poll `GET /v1/members` | It needs no server change. But a small cluster replaces a node in about a second, so a busy client can miss all five between two polls, and a command that runs for 20 ms never polls |
| A revision in each response, then a fetch | 4,000 linearizable reads at the moment of each change, and a short-lived process exits before its fetch |
| The list in a response header when the client's tag differs | Chosen. About 30 bytes per request and one string comparison on the node. No peer message changes |

The tag is kept per endpoint. With one tag per client, two nodes whose `config.toml` differ would each send their list on every other request.
The list is the known membership, which is one sequence across all nodes, and includes learners, so an idle client has the whole catch-up to hear of a new node.
An idle client still has to ask: `whoami` every 30 s at most, which is 130 to 180 small reads a second for 4,000 idle terminals (computed).

## Proxies and NAT

| Option | Verdict |
|---|---|
| Adopt every list | A client behind a proxy dials private addresses. Those that drop packets occupy all three attempts of a call for 5 s |
| Probe each address first | 4,000 handshakes per change, a state machine for a learner that is not up yet, and it bypasses a proxy that the operator chose |
| Adopt only from an endpoint that finds itself in the list | Chosen. A DNS alias also turns discovery off, but an alias is maintained centrally anyway |

## Credentials

Host name verification is not enough for a discovered address, because one CA can sign for many clusters and for other services, and `Ledger-Id` arrives together with the token.
The certificate must name a node of the ledger. Go checks that before it sends its client certificate. Python's `ssl` has no such hook, so a host that passes CA and name verification
sees the client's certificate, which is public, but never a request.

## What remains

A terminal that is off during all five replacements knows no live address. It falls back to its configured names, so pointing one old name to a new node brings it back.
The first design put all old endpoints behind the members as a last resort. The balancer prefers the endpoint with the fewest attempts, so an election would have sent
calls to five dead addresses before any member was tried twice. Now at most one is in use, and only while every member fails.
