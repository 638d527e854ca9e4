# No leader was elected while each sync took more than two seconds

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/no_leader_with_slow_syncs.py`.

**How it showed.** With syncs of 2.2 s, about 385 attempts in 80 s got 503, and the term rose to about 30.

**Cause.** A campaign ended after at most 4 s, and needs the candidate's sync and then the voter's.

**Fix.** The limits [grow with each term without a commit](no_leader_with_round_trip_above_300_ms.md). The case then committed after 20 s and five terms.

**Tests.** `TestRandomLatencies`.

**Cost.** That of the linked fix.
