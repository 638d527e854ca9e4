# Access holes, stalls with a healthy majority, and readiness

This entry was written after the changes, from their commits and tests. None of them involved a timing.

## Access

| Fault | Cause | Decision | Test |
|---|---|---|---|
| A CA for clients could issue a member's certificate | One `ca.crt` served both ports | `client-ca.crt`, which the peer port never trusts | `TestClientAuthorityIssuesNoMember` |
| The admin of a prefix pinned another principal's certificate | A pin takes precedence over a common name, and a fingerprint does not show who issued a certificate | Such an admin sends the certificate, and may pin only a self-signed one | `TestPrefixAdminPinsOnlySelfSignedCertificates` |
| A node that was cut off accepted a revoked token for ever | Session reads and receipts needed no leader | They fail after 5 s without contact | `TestIsolatedNodeStopsAuthorizingReads` |
| Refused credentials left no trace | | A counter, and 20 log lines at once and then one a second | `TestRefusedCredentialsAreCountedAndLogged` |

Two things remain. A client CA that an operator of 0.1.0 put into `ca.crt` looks like a second member CA during a change of CA, so moving it is an upgrade step.
Status and metrics still answer on an isolated node, because operators need them most then, and they show no key or value.

## Stalls

- **A blocked standard error.** The loop wrote its log synchronously, so a full pipe stopped an election. Lines now pass through a queue of 1 MiB, and the node reports how many it dropped.
- **Late timers.** A late round counted as a pause of the process, and each pause restarted the election timeout. With timers that were always 6 ms late, it never expired.
  The first fix let one pause extend each timeout. The stalled-disk timeout had the same fault. The failure detector has since replaced both; the simulator keeps its late timers.
- A wrong guess in the simulator: its final checks waited for a fixed time, which late timers can exceed (seed 1158). They now wait for the timers.

## Readiness

A follower's commit index ends with its own log, so comparing it with the applied index showed no lag on a node that was 408,000 versions behind.
A limit in entries would mean different things at different rates. The node instead times how long it needs to apply an entry that it knows of, from its log
or from the leader's heartbeats, and is not ready beyond half a second plus twice the commit latency. `/readyz`, the status and the metric were three
computations, of which the metric ignored missing links. They are now one value.
