# A Python retry lost conditions that were a generator

Case: `python_retry_drops_generator_conditions`. Found by a model tester.

**How it showed.** The first call exhausted the generator, and the second committed without conditions.

**Cause.** `encode_transaction` accepted any iterable.

**Fix.** Writes and conditions must be collections. Copying them in `Transaction` was rejected, since it would drop a condition that the caller appends later. `update_keys` had a worse sibling: its read exhausted an iterator of keys, so even the first commit had no conditions. It now lists the keys first.

**Test.** `python/tests/test_arguments.py`.

**Cost.** A program that passes a generator gets `TypeError`.
