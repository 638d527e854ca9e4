# `import` took the separator from a title of one cell

Case: `import_takes_separator_from_title`. Found by two model testers. Both releases have it.

**How it showed.** With `--key-column container --row-as-json`, the title `Container` above `Container;Type` gave exit status 0 and the key `APZU4812090;Reefer`.

**Cause.** A line of one cell fits every separator, so the comma was selected. Every later line then had one cell too.

**Fix.** If several separators fit, the first line that names the key column among several cells decides. The real header is then a row with too many cells, which is an error, as it already was with commas.

**Test.** `TestTitleOfOneCellDoesNotSelectTheSeparator`, with the mutation `outcomes/title-selects-the-separator`.

**Cost.** A file of one column is refused if an unquoted key near its start has the column's name beside a separator, such as `container|7`.
