# An import took a title for the header

A lead of a model tester, seen with `--dry-run`. Partly fixed: the case `import_takes_title_for_header` shows the form that is still open.

**How it showed.** With `--row-as-json --key-column container`, the title `Sorted by,Container` became the header, and the keys came from the wrong column.

**Cause.** The header is the first line that names the key column, and `--row-as-json` requires no second name.

**Fix.** A later row that could equally be the header is an error, before anything is sent. No exact rule exists: `Type,Container` above `Container,a` is a valid table of the same form.
A row counts as data if the name repeats in its column, or if it has a digit in its key and more digits than the header. A title is therefore still taken for the header in those two forms, such as `Sorted by,Container` above `Container,Address1`.
Refusing them too would refuse every table with the key column `id` and one state `ID`.

**Test.** `TestTitleThatNamesTheKeyColumnIsRefused`, with the mutation `outcomes/title-is-the-header`.

**Cost.** A valid file of the ambiguous form needs `--columns` in place of its header.
