# A hung archive stopped every unprivileged node

A model tester found this on commit 1ef112a. The case is `tests/cases/04-elections/hung_archive_stops_unprivileged_nodes.py`.

**How it showed.** With a frozen archive file system and a loaded host, all nodes of a build without cgo stopped as a whole.

**Cause.** Without `CAP_SYS_NICE`, a change of the timer slack used `syscall.AllThreadsSyscall`, which stops the process until every thread has left its system call.

**Fix.** That fallback is removed. No other code uses the call.

**Tests.** `host/TestNoSystemCallRunsOnAllThreads` checks the source, because the call does nothing in a test binary with cgo. The case shows the behaviour.

**Cost.** An unprivileged node on a crowded host no longer raises its timer slack, and uses more CPU time there. That was not measured. `TimerSlackNSec` in the unit still sets it.
