# Input that was changed or ignored in silence

## Transaction IDs in CSV

DuckDB 1.5.1 detected these types for a column with the ID 3.10:

| Cell | Type | Note |
|---|---|---|
| `3.10` | DOUBLE | It reads 3.1 |
| `"3.10"` | DOUBLE | Quotes do not help |
| `3:10` | TIME | |
| `3-10`, `3_10`, `tx3.10` | VARCHAR | Each would be a second syntax for IDs |
| `'3.10` | VARCHAR | Chosen, because the export already had the rule that a leading apostrophe is removed |

With the apostrophe, DuckDB returned all 123 IDs of a real export unchanged. A value column that holds only numbers is still detected as
numbers. An apostrophe on every value would prevent that, but would make every export harder to read, so the manual names `all_varchar`.

## Import

- Import reverses a CSV export. Refusing it would also have been safe, but users copy data that way.
- `encoding/csv` turns CRLF in a quoted cell into LF. The old property test missed it, because `csv.Writer` made the opposite change. A filter
  now replaces a quoted CR by a byte that UTF-8 never uses, which is less code than a second CSV parser.
- The cluster keeps 1,024 outcomes per client, so a rerun cannot know older ones. Reading each key's history would cost a request per row and
  a right that importers may lack. Rows with conditions are counted as unknown. A row without one cannot have been refused.
- A lone surrogate in a UTF-16 JSON file became U+FFFD, and `--value-column value` stored an empty value for a row that used `value_base64`.

Ten sample files (import, transaction, trust, receipt, checkpoint, inventory, token, configuration) were saved again in 297 variants, as editors and
spreadsheets would. None was misread. Kept checkpoints were refused after harmless changes of white space, and are now accepted.

## S3 credentials

The library loads the file with the INI parser's defaults, which cut at `#` and `;` and interpret backquotes, a final backslash and `%(name)s`.
It has no option for that, and the parser has none for backquotes. Static keys are now read by a few lines of our own, and SSO and
`credential_process` stay with the library. A `#` after white space can be a comment or part of the secret, so it is refused.

## HTTP bodies

fasthttp refuses repeated lengths and unknown encodings. It gives a request with neither a length nor an encoding the length 0, so a `PUT`
committed an empty value. RFC 9112 allows that reading, but the server cannot tell it from a sender that omitted the length, so it is refused,
as is a request with both headers. A test sends every prefix of six requests, and none commits.

## Flags

One wrapper on every flag refuses an empty value and a negative duration, and reads `010` as ten. Refusing every second value was a wrong guess:
three of our own tests override a setting by repeating its flag, as scripts do. Only conditions, selections and inputs refuse one. A table names the flags that
depend on others. A test finds every command with connection flags and checks its requests at a mock server.
`bench` and `status` ignored `--ledger-id`. The mock could not show that for `status`, whose requests carry no ledger ID on purpose; a real cluster did.
