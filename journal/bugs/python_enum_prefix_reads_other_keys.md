# The Python client sent the name of an enum member in place of its value

Case: `python_enum_prefix_reads_other_keys`. Found by a model tester.

**How it showed.** With a member of `class Prefix(str, Enum)` as the prefix, a scan was empty and a watch delivered nothing, without an error.

**Cause.** The type check admits subclasses, and `urlencode` calls `str()`, which gave `Prefix.CONTAINER`. The same conversion affected `start_after`, `limit`, a time as text, the numbers of a `TransactionId`, the token and the ledger ID. Before Python 3.12, `Path` does it too, so an outbox was created in a directory with the member's name.

**Fix.** `check_string` and `check_integer` return a plain value, which the client uses from then on. `Outbox` refuses such an argument if an earlier release left a log in the misnamed directory, since a new outbox would never send its entries.

**Test.** `test_subclass_arguments_send_their_values` and `test_subclass_directory_names_its_value` in `python/tests/test_arguments.py`.

**Cost.** A program that has such a misnamed outbox gets a `ValueError` with the path to pass.
