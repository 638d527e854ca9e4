# A client's first write executed in two ledgers (K11)

Case: `first_write_executes_in_two_ledgers`. Found by a model tester.

**How it showed.** With endpoints of two ledgers and no ledger ID, a hedged `put` committed in both.

**Cause.** Every attempt of the first call had `Ledger-Id: *`.

**Fix.** Both clients ask `GET /healthz` for the ledger's ID before their first write, and so name one ledger in every attempt. That includes a single endpoint, which may be a proxy.

**Test.** `tests/TestConformanceOfTheFirstWriteWithTwoLedgers` for both clients, and the mutation `outcomes/first-write-has-no-ledger`. `TestConformanceOfOutcomesAfterATimeout` now configures a ledger ID, since a client that gets no response no longer sends its write.

**Cost.** One round trip per client without a configured ledger ID.
