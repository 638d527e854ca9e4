# An import dropped rows of several lines above the header

Case: `import_skips_multiline_row_above_header`. Found by a model tester.

**How it showed.** A sorted file with two-line addresses imported two of four rows, with exit status 0.

**Cause.** `checkTitles` split by physical line, and took each line with fewer cells than the header for a title.

**Fix.** It also parses the record that starts at each line. Some titles cannot be told from rows: a line that starts with `# `, one with too few cells, and padded words above an empty row. The documentation promises to skip those, so the command now prints each of them. A Go program sees them only if it sets `OnSkippedLine`.

**Test.** `TestReorderedTableIsRefusedOrComplete` sorts and shuffles 5,000 seeded tables. It found a second cause after the first fix: the closing quote of a cell, alone on its line, counted as the empty row below a title. `TestEverySkippedLineIsReported` covers the report.

**Cost.** A line on standard error for each title.
