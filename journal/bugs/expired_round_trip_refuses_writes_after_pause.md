# A distant follower refused writes after a pause

- **Found by:** a model tester, as a regression of [the expiry of the round trip](outdated_round_trip_delays_refusals.md).
- **How it showed:** a follower with a round trip of 3 s was paused for 11 s, and then answered writes with status 503 for 3.5 s. No data was lost.
- **Cause:** the estimate expired by its age alone, even under a leader that answers each `Ping`.
- **Fix:** it expires only if the leader or the term has changed since the last `Pong`. A leader that restarts with an earlier release has a new term.
- **Tests:** the case of this name, and `TestRoundTripEstimateOutlastsAPauseInTheSameTerm`.
- **Cost:** if the round trip fell during the pause, a refusal can be late until the next sample.
