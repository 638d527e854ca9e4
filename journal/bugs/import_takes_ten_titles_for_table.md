# `import` takes ten title lines for rows, and stores the real rows under the wrong keys

Case: `import_takes_ten_titles_for_table`. A model developer wrote it for a known limit of [the fix for fewer titles](import_takes_title_for_header.md).

**Trigger.** A CSV file with the title "Sorted by,Container", ten more titles with a digit in the second column, and then the header "Container,Address1". It is imported with --key-column container --row-as-json.

**How it shows.** The command exited 0. The titles, the header and the row's address became keys, and the container did not.

**Cause.** Ten earlier keys with a digit count as proof that a second possible header is data. A valid table can have the same bytes.

**Fix.** The number of earlier lines proves nothing, so the bound is gone. The import changes nothing, and prints the flags of both layouts.
A comparison of the cells' forms was considered and dropped: `Zone0`, `Address1` and `Quay7` all have one form.

**Test.** The case, and `TestSecondPossibleHeaderIsRefusedBelowAnyNumberOfTitles`.

**Cost and limit.** A valid table needs `--header-line 1` if just one or two of its rows in the first 256 KiB have the key column's name in another column, such as the state `ID` beside the column `id`. Three such rows still count as data.
