# With a wrong clock, a later restore can get a lower term

Case: `recovery_after_future_write_has_lower_term`. Open. It remains from [two](bug-restore_with_late_clock_has_lower_term.md) [fixes](bug-restore_after_future_record_has_lower_term.md); a model developer wrote the case.

**How it shows.** The last write of the source is dated a day ahead, and the source is recovered twice. An ID of the abandoned cluster is `unknown` instead of `invalid`, and a session read with it gets 504.
It becomes `invalid` once the new ledger reaches its version. No final status was wrong.

**Cause.** A clock that is behind the source's last write only selects an offset modulo 2^20 terms. By that arithmetic, two such restores also start within n terms of each other with a probability of about 2n in a million.
Only then, and after n elections, can an ID be issued twice. That was not observed.

**Why it is open.** A restore only reads its source, so the clock is all that distinguishes two of them, and a wrong clock gives no order. A source that is dated ahead looks like a clock that is behind.
A larger modulus makes a collision rarer, but puts a restore with a corrected clock below the earlier one for longer. No node can call a higher term `invalid`, since its ledger may still reach it.
