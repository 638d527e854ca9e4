# New replays starved a watcher

Case: `watcher_starves_behind_new_replays`. Found by a model tester.

**How it showed.** A watcher that was one transaction behind received nothing for 30 s, while other watchers kept starting at the first version.

**Cause.** Each watcher spent its turn on the lowest position behind its own, so that watchers converge on one scan. With a steady supply of new ones, that position never reached the end.

**Fix.** Every second batch belongs to a sweep from the lowest position to the end of the ledger, which never turns back.

**Test.** `watch/TestNewReplaysStarveNoWatcher`.

**Cost.** A watcher can wait for one sweep. Watchers at different positions converge up to half as fast.
