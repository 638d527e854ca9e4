# Under systemd's usual system call filter, a ready node dies at a read (open)

Case: `system_call_filter_kills_node_at_read`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** crash

**Trigger:** plain use with a hardened unit. `SystemCallFilter=@system-service` omits `mincore`, and kills the process for it. The supplied unit has no filter. The case installs an equivalent seccomp rule for that one call; systemd itself was not run.

**Promise:** none states it. It is a regression from 0.2.0 that neither CHANGELOG.md nor the manual names, and internal/base/diskread is meant to fall back if "a sandbox" refuses it.

**Observed:** the node starts and becomes ready, so a rolling upgrade would continue. It then dies with SIGSYS at a read of the store. 2 of 2 runs failed, and two of three nodes died in a model load. The control passes, and so does 0.2.0 under the same filter. If the filter returns EPERM instead, 0.3.0 passes.

**Cause:** internal/base/diskread/file_linux.go:81 first calls `mincore` at a lookup in a table, long after the start.

**Elsewhere:** `cachestat` (internal/base/host/direct_read_linux.go:32) kills the node in the same way. With EPERM for `io_getevents` alone, a write got 504, because internal/base/diskread/queue_linux.go:136 never completes the reads. With EPERM for `sync_file_range`, the cluster lost its majority (internal/base/host/files_linux.go:66). Each ran once.

**Fix hint:** name these calls in the manual and the unit, and make each once before readiness.
