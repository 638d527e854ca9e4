# An import dropped rows with an empty value above the header

Case: `import_skips_rows_above_header`. Found by a model tester.

**How it showed.** A sorted file of five index keys imported two, with exit status 0.

**Cause.** `checkTitles` took a line for a row only if two cells were filled. It also skipped every line that started with `sep=`.

**Fix.** A line with the header's cells and a key is an error that names the ambiguity. A spreadsheet pads a title in the same way, so one form stays a title: several words, with an empty row above the header. Only `sep=` followed by separators is a separator line.

**Test.** New inputs of the error table in `importfile_test.go`, with the mutation `outcomes/title-hides-empty-value`.

**Cost.** A one-word padded title, or one directly above the header, now needs `# `. Keys with spaces and empty values, above a header that an empty row precedes, still read as titles.
