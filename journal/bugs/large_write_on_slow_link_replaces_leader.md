# A large write on a slow link replaced a healthy leader

**Found by** a model tester, in `tests/cases/04-elections/large_write_on_slow_link_replaces_leader.py`. It was a regression of the stall monitor.

**How it showed.** A value of 1 MB needed 6.4 s to reach the followers. The leader resigned after 5 s, and the write got 504.

**Cause.** Only a commit counted as progress, whatever the size of the entry.

**Fix.** The stall timeout grows by 1 s per 64 KiB of the largest uncommitted proposal. A node that forwards a large request reports it as held only after the same time.
Retries do not extend that time.

**Tests.** The case, `TestLargeWritePostponesLeaderReplacement` and `TestStallMonitor`.

**Cost.** A leader that really stalls during large writes is replaced 16 s later per MiB. A link below 64 KiB/s can still cause an election.
