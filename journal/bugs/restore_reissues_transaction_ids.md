# Two restores issued the same transaction IDs

Case: `restore_reissues_transaction_ids`. Found by a model tester.

**How it showed.** Two restores of a recently restored ledger had one `first_term`. A lost write was `committed`, and a condition with its ID held.

**Cause.** `max(now in ms, highest term + 2^20)` ignored the clock for 17.5 minutes after each restore.

**Fix.** The first term is the Unix time in units of 10 µs. If that does not exceed the source's terms, the clock modulo 127 days is added to them, so the result always depends on the clock.

**Rejected.** Milliseconds would leave the terms of earlier builds ahead of the clock, and two concurrent restores one election apart. Microseconds need 16 digits, which spreadsheets round. A random term loses the order that makes abandoned IDs `invalid`.

**Test.** `backup/TestFirstTermExceedsEveryTermDespiteTheClock`, the step "restore twice" of `tests/TestBackupModel`, and the mutation `restore-source/term-ignores-clock`.

**Cost.** Terms have 15 digits instead of 13, and one more byte in each record. Uniqueness among restores of one source still rests on their clocks not showing the same time.
