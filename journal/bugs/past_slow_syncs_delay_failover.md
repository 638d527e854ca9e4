# Past slow syncs delayed a failover

**Found by** a model tester, in `tests/cases/04-elections/past_slow_syncs_delay_failover.py`. It was a regression of the limits that follow the commit latency.

**How it showed.** Syncs took 8 s for a while and recovered. When the leader was paused 20 s later, writes stopped for 6 s or more.

**Cause.** Two long samples raised the commit latency at once, but each short one lowered it by only an eighth.

**Fix.** Two short samples in a row cap it at 500 ms.

**Tests.** The case and `TestTwoShortCommitsEndALongCommitLatency`.

**Cost.** None is known. Time alone still does not lower the latency; that needs two commits.
