# Steady watchers were ended within a large event

Case: `slow_watchers_never_receive_large_event`. Found by a model tester.

**How it showed.** 300 watchers of one prefix each read 200 KB/s. None received a value of 1 MiB within 60 s.

**Cause.** The shared event counted once for each watcher, which exceeded the limit of 128 MiB. A watcher then counted as stalled if it had taken no new events, even while it was sending earlier ones.

**Fix.** A shared buffer counts once, and each sent part of 32 KiB counts as progress.

**Test.** `watch/TestSharedEventCountsOnceTowardTheTotalLimit` and `TestWatcherEndsAsStalledOnlyAfterItStopsSending`.

**Cost.** Slow watchers of distinct prefixes can hold the limit for as long as each reads 64 KiB/s, which delays the others. `ledgerkv_watch_unsent_bytes` counts shared events once.
