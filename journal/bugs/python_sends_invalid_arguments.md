# The Python client sent invalid arguments

Case: `python_sends_invalid_arguments`. Found by a model tester.

**How it showed.** `as_of=1.10` read as of 1.1, the prefix `None` scanned every key, and other mistakes raised `AttributeError` or were sent.

**Cause.** Arguments were formatted with `str`, and `None` meant an absent parameter.

**Fix.** Positions, prefixes, limits, request IDs, references and transactions are checked before anything is sent. The text of an ID or a time still works as a position.

**Test.** `python/tests/test_arguments.py`.

**Cost.** None.
