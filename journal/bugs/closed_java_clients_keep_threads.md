# Closed Java clients keep their threads for minutes (open)

Case: `closed_java_clients_keep_threads`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. A program opens a client for each job, and closes it with try-with-resources.

**Promise:** docs/reference/java.md#members-and-successors: closing ends the client's thread. No other threads are documented.

**Observed:** 10 s after 300 clients were closed, 600 more threads ran, in 2 of 2 runs. After 70 s, 98 remained of 100 clients. The control with one client left 4. They are daemon threads, and no descriptor leaked. By the two timeouts below, ten jobs a second would hold about 3,000 threads; a container's task limit was not tried.

**Cause:** `closeTransport` (java/src/main/java/example/hubbard/ledgerkv/Transport.java:146) does not shut down the dispatcher's executor (line 61), whose threads idle for 60 s. Each endpoint's pool (java/src/main/java/example/hubbard/ledgerkv/Endpoint.java:56) has a cleanup thread that waits for up to four minutes, and `evictAll` (line 109) does not wake it.

**Elsewhere:** the pools of removed members.

**Fix hint:** shut down the executor, and call `notifyAll` on each pool after `evictAll`.
