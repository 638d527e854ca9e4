# A clean shutdown repeats an outbox result that the handler has completed (open)

Case: `close_during_handler_repeats_outbox_result`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. A terminal closes its outbox at SIGTERM, as python.md allows, while the handler has a result. The handler returns normally, and the process exits with status 0.

**Promise:** CLIENT-12. docs/reference/outbox.md: "An entry leaves the outbox when the handler returns". Both clients' comments name only an error and a crash as causes of a repeat. Python's also allows the handler to close the outbox.

**Observed:** the next run received the same result again, in Go and Python, in 3 of 3 runs. The control, which closes after the handler has returned, passed. The transaction does not execute again, and a handler that deduplicates by request number is not affected.

**Cause:** `Close` (client/outbox.go:238) and `close` (python/ledgerkv/_outbox.py:129) close the files without waiting for the handler, so the acknowledgement fails with `closed`.

**Elsewhere:** from reading, a handler that closes the outbox itself gets the same result at every opening. The lock is also released while the handler runs, so a new process can handle that result at the same time. Java's `close` has the same order.

**Fix hint:** while a handler runs, defer the closing of the files until its acknowledgement is written.
