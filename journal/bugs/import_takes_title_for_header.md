# An import took a title for the header

Case: `import_takes_title_for_header`. A lead of a model tester, seen with `--dry-run`.

**How it showed.** With `--row-as-json --key-column container`, the title `Sorted by,Container` became the header, and the keys came from the wrong column. `--value-column` did the same if the title named both columns.

**Cause.** The header is the first line that names the key column, and nothing checked for a second such line.

**Fix.** A later row that names the selected columns is an error with both line numbers, before anything is sent. Only other rows can show that it is data:
three different keys with that name in one column, or ten earlier keys that have a digit, as its own has. [A third rule](import_refuses_small_ordinary_table.md) covers small tables.

**Failed attempt.** The first fix judged the row by its own digits, and accepted any second occurrence. It still stored wrong keys for the header `Container,Address1`, and below two titles.

**Limit.** No rule is exact unless it refuses every table with the key column `id` and one state `ID`, since such a table and a file with titles can have the same bytes.
A file is still misread if ten titles fill every column and have a digit in the same one as the header, or if two further lines have the key column's name in the header's column.

**Tests.** `TestSecondPossibleHeaderIsRefusedWithBothLines`, `TestTitleThatNamesTheKeyColumnIsRefused` and `TestKeyColumnNameInOrdinaryRowsIsData`, with the mutations `outcomes/title-is-the-header` and `outcomes/header-with-digit-is-a-row`.
`TestReorderedTableIsRefusedOrComplete` required that a table of up to four rows with a cell `key` is imported. It now also accepts this error for such a table of one row, and for no other.

**Cost.** A valid file that none of the three rules covers needs `--columns` in place of its header.
