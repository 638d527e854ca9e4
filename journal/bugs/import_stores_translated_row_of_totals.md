# `import` stored a spreadsheet's totals as a key unless their label was English

Case: `import_stores_translated_row_of_totals`. Found by a model tester on release 0.3.0.

**How it showed.** The last row of a Dutch pivot table, `Eindtotaal;;42`, became a key.

**Cause.** The check knew six English labels.

**Fix.** A last row is refused, under any key, if a cell is the sum of its column and the row differs from the others: by an empty cell, by a key without a digit, or by a sum of at least three addends that reaches 1,000. The labels of common spreadsheets in other languages were added, since a total may also be a count or a mean.

**Test.** `importfile/TestRowOfTotalsIsRecognizedInAnyLanguage`.

**Cost.** Such a row of data needs `--accept-key`. Checking 500,000 numeric rows takes about 0.4 s longer. A sum alone cannot decide, since `a,1`, `b,2`, `c,3` is ordinary data. A total with an unknown label that is no sum, or is not the last row, is still stored.
