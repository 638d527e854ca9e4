# `import` took a decimal comma for the separator

Case: `import_takes_decimal_comma_for_separator`. Found by a model tester, as two of the [ambiguous layouts](import_misreads_ambiguous_layouts.md). Release 0.2.0-dev has it.

**How it showed.** The row `a;x;1,5` with `--columns key,value` gave the key `a;x;1`, with exit status 0. So did rows such as `A;1,5` below the title `Container,Hamburg` and the header `container;weight, t`.

**Cause.** One line decided the separator, and nothing tried another reading of the rows.

**Fix.** If the comma is selected without `sep=,`, the first 100 rows are also read with the semicolon and the tab. The file is refused if they form a table in which every comma is a decimal comma.
That table must have a header among the next ten records or, with `--columns`, its separator inside the first key.

**Test.** `importfile/TestTableWithOnlyDecimalCommasIsNotSplitAtThem`, which failed before the fix, with the mutation `outcomes/decimal-comma-is-the-separator`.

**Cost.** A file without a header whose keys are like `a;x;1` and whose values are all integers needs the line `sep=,`.

**Correction.** The first pattern listed number formats, and a model tester found ten that it missed, such as `1 200,5`, `€ 1,50` and `1,5E+03`.
A comma now counts as decimal if it is the only one in its cell, follows no letter and precedes a digit. `importfile/TestDecimalCommaIsRecognizedInEachNumberFormat` failed before that change.
