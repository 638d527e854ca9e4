# One node of another ledger behind a proxy failed calls and ended watches

It was a lead of a model tester, and had no script. A mock proxy reproduced it in both clients.

**How it showed.** With one endpoint, such as a proxy that still lists a node from before a restore, a call failed with `wrong_ledger` although the other nodes could serve it.

**Cause.** One such response from every endpoint ended a call, and its connection stayed in the pool for the next call.

**Fix.** Status 421 closes the connection and moves to the next IP address. A call or a watch ends once every endpoint's last failure is of that kind, and there were five in a row.

**Test.** `tests/TestConformanceOfOneAddressForTwoLedgers`, for both clients.

**Cost.** A call to a replaced ledger fails up to 150 ms and four connections later. A proxy that selects the wrong node five times in a row, or an untrusted certificate once, still fails the call.
