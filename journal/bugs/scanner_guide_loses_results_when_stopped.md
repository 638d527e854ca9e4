# The guide's scanner lost results when it was stopped

Case: `scanner_guide_loses_results_when_stopped`. Found by a model tester.

**How it showed.** After SIGTERM, its log had 872 of 1,000 refusals, and the outbox was empty.

**Cause.** The handler returned with its line in Python's buffer.

**Fix.** The handlers of the guide, of docs/reference/outbox.md and of examples/handoff.py flush, and both pages state the rule.

**Test.** The case itself, which runs the guide's program.

**Cost.** None.
