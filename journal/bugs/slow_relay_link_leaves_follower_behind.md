# A slow link from its relay left a follower behind without bound

Case: `slow_relay_link_leaves_follower_behind`. Found by a model tester on release 0.3.0.

**How it showed.** The link from a relay to its site peer carried 60% of the log. After 35 s the peer was 20,000 versions behind and its reads timed out, although its own link to the leader was idle.

**Cause.** Any progress cleared the suspicion of a relay. Nothing measured how late the entries were.

**Fix.** The leader times one append at a time from the moment that the relay has it. The route fails once that exceeds the follower's own round trip by 250 ms, for 200 ms. The roles then swap ([510](../decisions/510-judging-a-route.md)). A narrow link from the leader to the relay, which had the same effect, is judged too.

**Test.** `TestRandomFaultsOfARoute`, with a narrow link on either hop. Both failed before.

**Cost.** If the link is slow in both directions, the site gets two copies, and each route is tried again after up to 30 s. Its follower then lags by about a second.

**Failed attempt.** With a first backoff of 1 s, the follower had not yet reached its relay's log, so the roles could not swap and the slow route was tried again. It is now 2 s.
