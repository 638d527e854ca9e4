# A relaying node accepted a revoked token for whoami

Case: `revoked_token_passes_whoami_on_relay`. Found by a model tester.

**How it showed.** With `Ledger-Principal: *`, a follower without a link to the leader returned the grants and credential hashes of a principal that was revoked 12 s earlier.

**Cause.** That header let the node answer from its own table, which receives no change while the node relays.

**Fix.** The node first copies the principals from its relay, which waits until it is current. A table that is unchanged is not sent.

**Test.** `service/TestRelayingNodeConfirmsTheCallerOfWhoami`, and the case, which covers the peer route.

**Cost.** One peer request for each such call, on the new route `/current-principals/v1`. Through a relay of an earlier build the call gets 503, so a new client with a certificate must use another node.
