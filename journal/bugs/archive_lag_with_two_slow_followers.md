# The archive's lag had no bound while the two lowest members lagged

Case: `archive_lag_with_two_slow_followers`. Found by a model tester.

**How it showed.** With nodes 1 and 2 behind a slow link, the lag reached 26.6 s and kept growing.

**Cause.** Only the second member took over from an uploader that advanced slowly, and nobody did beyond a lag of 20 s.

**Fix.** Every member takes over by the lag, in steps of 0.8 s. Beyond 20 s, a member takes over after three increments of another in a row, which show an uploader that has archived all it has. The case's peak lag is now 7.0 s.

**Test.** `archive/TestAnyMemberTakesOverFromUploadersThatAreBehind`. Mutation: `last-copy/no-takeover-by-later-members`.

**Cost.** With a slow archive and a lag of 6 to 20 s, more members may upload the same records.
