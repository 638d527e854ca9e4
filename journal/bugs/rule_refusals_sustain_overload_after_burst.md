# After a read burst, rule refusals keep the cluster overloaded

Case: `rule_refusals_sustain_overload_after_burst`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** cluster stall

**Trigger:** plain use. One hold rule refuses 10% of 6,000 handoffs a second. Terminals retry after 300 ms, like those of `bench`. Multi-gets run for 5 s.

**Promise:** OPS-2 (a small request "waits only behind other small requests"), docs/internals/admission.md; CORE-15.

**Observed:** 3 of 3 runs failed. Answers fell from 6,000 to between 200 and 600 a second, and had not recovered after 50 s. The control answered all. With 1% of 15,000, refusals went unanswered for up to 22 s, and the cluster recovered. With timeouts of 15 s and 4% of 15,600, refusals took 2 s and listed nothing until the run ended. `scan_sessions` and `workers` were exhausted, and 66% of the profile was in `VisitBodies`.

**Cause:** a refusal is withheld for up to 2 s (internal/server/service/refusals.go:66) while refusal_prefixes.go:45 scans at its version. That queues for heavy resources (internal/server/ledgerread/as_of.go:86, 114), and indexes every later record, per refusal (internal/server/history/page_builder.go:75). Waiting thus raises the cost, and each retry costs more. The cutoff after 131,072 versions (at_version.go:21) comes late, because stuck terminals commit nothing.

**Elsewhere:** failed prefix conditions, and failed conditions on hot keys, which took 2 s under overload.

**Fix:** The failures come from the current rows unless those have changed. Only a few refusals at a time read the ledger, and the others are answered with an incomplete list. [Entry 376](../decisions/376-the-cost-of-a-refusal.md) has the options, the figures and the cost.

**Test:** The case, `store/TestUnchangedItemsAreThoseOfTheEarlierVersion` and `ledgerread/TestLedgerReadsOfRefusalsFormNoQueue`.
