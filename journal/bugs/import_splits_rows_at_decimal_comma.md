# `import --columns` split rows at a decimal comma

Case: `import_splits_rows_at_decimal_comma`. Found by a model tester. Both releases have it.

**How it showed.** The row `APZU4812090;24,5;` was stored under the key `APZU4812090;24`, with exit status 0, even after `sep=;`.

**Cause.** A separator had to give exactly the named number of cells, although empty columns at the end are skipped later. So only the comma fitted. The value of `sep=` was ignored.

**Fix.** A separator also fits if its further cells are empty, which makes this file ambiguous and so an error. A `sep=` line decides between separators that fit, and with `--columns` it excludes the others.

**Test.** `importfile/TestDecimalCommaIsNotTheSeparator`, which failed before the fix.

**Cost.** A file without a header whose first row fits two separators in this way needs a `sep=` line.
