# A Go stream gets no result under a context deadline that is too short for one batch (open)

Case: `context_deadline_never_divides_stream`. A model developer wrote it for a known limit of [the fix for imports](context_deadline_never_divides_conditional_import.md).

**Trigger.** A terminal has a 1 Mbit/s uplink and 50 transactions of 20 KB, of which the link carries one in 0.2 s. A Go program sends them through a stream with a context deadline of 5 s, and exits. It runs twice, as from a timer.

**How it shows.** Each process reported only the one transaction of its first batch. With `Options.Timeout` in place of the deadline, all 50 committed. An import of rows with their own request IDs was not run.

**Cause.** Only the end of the deadline lowers the size limit, and a stream has no file that could tell the next process.

**Fix.** None is built.
