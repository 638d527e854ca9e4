# `import` stored the totals of a table of two columns

Case: `import_stores_row_of_totals`. Found by a model tester. Both releases have it.

**How it showed.** The last row of a pivot table, `Grand Total,42`, became a key, although the docs call a row of totals an error.

**Cause.** The check also required an empty cell, which two columns do not have.

**Fix.** Without an empty cell, a label of totals is still refused if it has two words, or if the key column has another name than `key`. A counter named `total` in a list of keys and values imports as before.

**Test.** `importfile/TestRowOfTotalsWithoutAnEmptyCellIsRefused`, which failed before the fix.

**Cost.** Other such keys must be imported from JSON. The labels are English, so the totals of a spreadsheet in another language are not recognized.
