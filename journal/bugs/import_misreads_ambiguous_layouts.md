# An import misreads ambiguous CSV layouts

**Found by** a model tester, who compared 63 small files with `--dry-run`. Release 0.2.0-dev gives wrong keys for those that the tester reported too.
Three of the four are now refused: two with [decimal commas](import_takes_decimal_comma_for_separator.md), and a [renamed header among numbers](import_stores_renamed_header.md).
The table has the remaining one in its second row, and variants of the other three with text in place of the numbers.

**How it shows.** Each of these imports exits with status 0. A slash separates the lines.

| File | Flags | Wrong keys |
|---|---|---|
| `Container,Hamburg / container;name, first name / A;Doe, Jo` | `--key-column container --row-as-json` | `container;name`, `A;Doe` |
| `Rows,Container / container,2026 / Alpha,1200` and one more row | The same | `2026`, `1200` |
| `a;x;Doe, Jo` | `--columns key,value` | `a;x;Doe` |
| `container,status / A,full / container,state / B,empty` | `--key-column container --value-column status` | `container` |

**Cause.** The import infers the separator and the header, and each file is also a valid table under the wrong inference.

**Why it stayed open in 0.2.0.** [Earlier attempts](import_takes_title_for_header.md) show that no rule is exact: a stricter one [refused ordinary tables](import_refuses_small_ordinary_table.md).
Each remaining file has the form of a valid table, so a rule that refuses every second reading would refuse that table too.

**Failed attempt.** For the second file, a similar key no longer showed that the first row is data if no other row had the name. That refused the file, but also
`Type,Container / Container,2026 / Pallet,1200 / Crate,1300`, which 0.2.0-dev imports correctly, and it failed `TestKeyColumnNameInOrdinaryRowsIsData`. It was discarded.

**Comparison.** 5,000 generated valid tables, many with the key column's name as a value, gave the same exit status and rows with `--dry-run` before and after the two fixes.
Commit 90217f96 imports the same number, 4,710. The earlier refusal of a second header rejects 164 that 0.2.0-dev imports.

**Fix.** A file that two layouts fit is now refused with the flags for each, also the valid tables above: see [183](../decisions/183-import-layouts.md).

**Test.** The case of this name, and `TestRandomLayoutIsReadOrRefused`.
