# `import` refused a small table with the key column's name as a value

Case: `import_refuses_small_ordinary_table`. Found by a model tester, as a regression of [the refusal of a second header](import_takes_title_for_header.md).

**How it showed.** With `--key-column No --row-as-json`, the table `No,Container,Hazardous` was refused if one or two rows said `No`, and imported if three did. Both releases import it.

**Cause.** Among the first ten rows, only three occurrences counted as evidence of data.

**Fix.** A row is also data if its key has a digit and the form of another key, and the column with the name has no digit. If the row were the header, that column would hold the real keys.
Either condition alone is too weak: the header `Container,2026` has the form of the weights below it, and `Customer,Address1` is above keys without digits.

**Tests.** Three more rows of `TestKeyColumnNameInOrdinaryRowsIsData`, which failed before, and two of `TestSecondPossibleHeaderIsRefusedWithBothLines`.
The tester found `TestReorderedTableIsRefusedOrComplete` weakened without need. It now accepts the refusal only for a table of one row, which has the form of a title above an empty table.

**Cost.** A title that names the key column is misread if the real keys have no digit, and the header's cell below that name has a digit and the form of a value of its column.
A small table is still refused if its keys have no digit, or the column with the name has one, such as `40HC` beside `Container`.
