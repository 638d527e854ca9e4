# The node that never listened

In [54](54-measurements-of-the-release.md), one node neither listened nor exited for 60 s, on an oversubscribed machine with `GOMAXPROCS=32`. Its log was lost,
and 75,000 plain starts did not reproduce it.

## Suspects

| Suspect | Finding, from reading the source |
|---|---|
| The socket holder unshares the main thread's descriptors | It makes `/proc/self/fd` wrong, but the thread stays locked and runs no other goroutine |
| New threads inherit the holder's table | A locked thread creates threads through the runtime's template thread, which starts before the table is unshared |
| The parent-death signal, or a port that is taken | Either ends the process, which the harness reports |
| A blocked standard error | The harness gives the node a regular file |
| `SIGSTOP` | The harness would have reported the node as paused |
| **The holder's endless `poll`** | See below |

The first two were the favourites, and both were wrong.

## A race in the Go runtime

In Go 1.26.8, `reentersyscall` checks `sched.gcwaiting` and only then sets the goroutine's status to `_Gsyscall`. `stopTheWorldWithSema` sets `gcwaiting` and
looks once for goroutines with that status. If a thread is between its two steps, each side misses the other. The pause then only repeats `preemptall`,
which skips a goroutine in a system call.

Usually the call returns at once, and nobody notices. Otherwise only `sysmon` can take the processor. During a pause it sleeps until the next timer, or for
`forcegcperiod / 2`, which is **60 s**. `TuneServer` started the holder, which entered `poll` without a timeout, and then stopped the world several times
before any timer existed. The window is a few instructions, so in practice the kernel must deschedule the thread inside it.

## Reproduction

With `go build -overlay`, these lines were added to `runtime/proc.go` just before the status change:

```go
if gp.m.lockedExt != 0 {
	for end := nanotime() + 1e6; nanotime() < end; {
	}
}
```

Each run started `serve` with `GOMAXPROCS=32` and waited for its "listening" line.

| Build, with the wider window | Starts | Stalled |
|---|---|---|
| 0.1.0, waiting up to 190 s | 200 | 5: four for 60 s and one for 120 s |
| Fixed, the same | 200 | 0 |
| 0.1.0, waiting up to 5 s | 1,000 | 50 |
| Fixed, the same | 1,000 | 0 |

A dump of a stalled process, from a run with a 5 ms window, shows one goroutine in "stopping the world", the holder in `ppoll`, and the main goroutine in `TuneServer`.

This shows that 0.1.0 has a stall with the symptom and the duration of the failure. It does not show that the one failure was this stall, and the stall was
never seen with an unmodified runtime.

## Fix

| Option | Result |
|---|---|
| A timeout for `poll`, or an earlier timer | Only shortens the stall |
| Start the holder after the deliberate pauses | The pause in the dump was the garbage collector's |
| **Wait in the runtime's poller, on a private epoll descriptor** | Chosen. The holder makes no blocking call |

Another long system call, such as a slow `fsync`, can still meet the race. By the source, the node's timers then end the pause; this was not measured.

The holder also leaves the main thread if it finds itself there. When a wait of the test harness times out or a test fails, a node that has not
listened for 10 s now gets `SIGQUIT`, and its log with the goroutine dump becomes part of the failure.
