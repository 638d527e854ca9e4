# Closed Java clients keep their threads for minutes

Case: `closed_java_clients_keep_threads`. Found by a model tester on release 0.3.0.

**Class:** other broken promise

**Trigger:** plain use. A program opens a client for each job, and closes it with try-with-resources.

**Promise:** docs/reference/java.md#members-and-successors: closing ends the client's thread. No other threads are documented.

**Observed:** 10 s after 300 clients were closed, 600 more threads ran, in 2 of 2 runs. After 70 s, 98 remained of 100 clients. The control with one client left 4. They are daemon threads, and no descriptor leaked. By the two timeouts below, ten jobs a second would hold about 3,000 threads; a container's task limit was not tried.

**Cause:** The dispatcher's threads idled for 60 s, and the cleanup thread of each pool waited for up to four minutes.

**Fix:** Closing shortens the idle time to 1 ms, and closing a pool's connections wakes its thread. A shutdown of the executor was rejected, because a running call can still submit a task.

**Test:** The case.

**Cost and limits:** None. The case leaves 2 threads instead of 600.
