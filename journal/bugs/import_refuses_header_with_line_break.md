# `import` refused a header with a line break before the key column

Case: `import_refuses_header_with_line_break`. Found by a model tester. Both releases have it.

**How it showed.** A wrapped heading, `"Gross⏎weight",Container`, gave the error "bare quote". Nothing was written.

**Cause.** The search for the header read physical lines, and so skipped the first half of the cell as a title.

**Fix.** The search reads a whole record from each line, and falls back to the line only if that is not valid CSV.

**Test.** `importfile/TestHeaderMayHaveALineBreakInAnyCell`, which failed before the fix.

**Cost.** None.
