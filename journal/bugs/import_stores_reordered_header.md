# `import` stored a second header with another order of columns

Case: `import_stores_reordered_header`. Found by a model tester. Both releases have it.

**How it showed.** In two concatenated files, the header `value,key` became a row, and the rows below it had their keys and values exchanged.

**Cause.** A repeated header was compared cell by cell, in order.

**Fix.** A row with the same set of names is a repeated header.

**Test.** `importfile/TestHeaderInAnotherOrderIsRefused`, which failed before the fix.

**Cost.** The key `value` with the value `key` must be imported from JSON.
