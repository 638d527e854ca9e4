# Python's update_keys could take twice its timeout

It had no script. A model found it by reading.

**How it showed and cause.** Each read and each commit started a timeout of its own. Go's `Update` already had one deadline.

**Fix.** They share the call's deadline.

**Test.** `python/tests/test_update.py`. The mock in `test_update_has_a_condition_for_each_key_of_an_iterator` now replaces the method that takes the deadline.

**Cost.** A call that conflicts until its deadline can end with `timeout` instead of `condition_failed`, as in Go.
