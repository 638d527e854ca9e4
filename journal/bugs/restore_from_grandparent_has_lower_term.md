# A later restore had a lower term than an abandoned ledger

Case: `restore_from_grandparent_has_lower_term`. Found by a model tester.

**How it showed.** The abandoned ledger's ID was `unknown` instead of `invalid`, and a session read with it timed out.

**Cause.** Each generation put its term 2^20 ms ahead of the clock.

**Fix.** The first term is the Unix time in units of 10 µs. If that does not exceed the source's terms, the clock modulo 127 days is added to them, so the result always depends on the clock. With correct clocks, terms now ascend in the order of the restores.

**Test.** `backup/TestFirstTermExceedsEveryTermDespiteTheClock`, the step "restore twice" of `tests/TestBackupModel`, and the mutation `restore-source/term-ignores-clock`.

**Cost.** Terms have 15 digits instead of 13, and one more byte in each record. Uniqueness among restores of one source still rests on their clocks not showing the same time.
