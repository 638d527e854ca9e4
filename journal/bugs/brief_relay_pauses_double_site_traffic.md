# Brief pauses of a relay doubled the traffic into its site for up to 30 s

Case: `brief_relay_pauses_double_site_traffic`. Found by a model tester on release 0.3.0.

**How it showed.** After five pauses of 200 ms, a site of two got 2.0 copies of the log. On a link of the guide's size, that left a healthy node 67,000 versions behind.

**Cause.** Each pause doubled the time for which the relay was barred. The barred node had the lower ID, so it kept its direct copy, and its peer took a second.

**Fix.** Among followers with equal logs, the one that failed last as a relay now waits for the other, so the roles swap. A relay that was silent is barred only while it is silent, and the backoff grows only for a route that is slow or never worked ([510](../decisions/510-judging-a-route.md)).

**Test.** `TestRandomFaultsOfARoute/pauses` had 2.0 copies before. The case has 1.07 times the bytes of a site of one.

**Cost.** Each pause of a current follower's relay still repeats the entries in flight.

**Wrong guess.** The first test paused at fixed times and passed without the fix, because a pause during the backoff fails nothing.
