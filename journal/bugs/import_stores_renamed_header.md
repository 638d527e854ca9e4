# `import` stored a second header with a renamed column

Case: `import_stores_renamed_header`. Found by a model tester, as one of the [ambiguous layouts](import_misreads_ambiguous_layouts.md). Release 0.2.0-dev has it.

**How it showed.** With `--key-column container --value-column status`, the second header `container,state` was stored under the key `container`, with exit status 0.

**Cause.** A row counted as a possible header only if it named both selected columns.

**Fix.** A row whose key is the key column's name is refused if it repeats another name, or has text where all other rows have a number or a key with a digit.
The key alone is no evidence: a list of fields with the header `name,type` can have the row `name,string`.

**Test.** `importfile/TestSecondHeaderWithRenamedValueColumnIsRefused`, which failed before the fix, with the mutation `outcomes/renamed-header-is-a-row`.

**Cost.** A valid table such as `name,value / port,80 / name,yard / ttl,30` with `--value-column` has the same form, and needs `--columns` in place of its header.
