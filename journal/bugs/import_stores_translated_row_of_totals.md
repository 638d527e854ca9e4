# import stores a spreadsheet's totals as a key unless their label is English (open)

Case: `import_stores_translated_row_of_totals`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** wrong answer

**Trigger:** plain use. A Dutch pivot table ends with `Eindtotaal;;42`.

**Promise:** CLIENT-22 (docs/reference/import.md: a row of totals is an error). journal/bugs/import_stores_row_of_totals.md admits it.

**Observed:** exit status 0 without a notice, and `Eindtotaal` is a key (3 of 3 runs). The control, with `Grand Total`, is refused.

**Cause:** internal/base/importfile/csv_table.go:14 has six English labels.

**Elsewhere:** every other language.

**Fix hint:** also suspect a last row with an empty cell whose number is the sum of its column.
