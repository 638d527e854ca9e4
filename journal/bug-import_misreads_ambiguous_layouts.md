# An import misreads ambiguous CSV layouts (open)

**Found by** a model tester, who compared 63 small files with `--dry-run`. Release 0.2.0-dev gives wrong keys for these too.

**How it shows.** Each of these imports exits with status 0. A slash separates the lines.

| File | Flags | Wrong keys |
|---|---|---|
| `Container,Hamburg / container;weight, t / A;1,5` | `--key-column container --row-as-json` | `container;weight`, `A;1` |
| `Rows,Container / container,2026 / Alpha,1200` and one more row | The same | `2026`, `1200` |
| `a;x;1,5` | `--columns key,value` | `a;x;1` |
| `container,status / A,1 / container,state / B,2` | `--key-column container --value-column status` | `container` |

**Cause.** The import infers the separator and the header, and each file is also a valid table under the wrong inference.

**Why it is open.** [Earlier attempts](bug-import_takes_title_for_header.md) show that no rule is exact: a stricter one [refused ordinary tables](bug-import_refuses_small_ordinary_table.md). No further rule was tried for these four files.

**Remedy.** Check the keys with `--dry-run`. Remove titles and second headers, and select the separator with a first line such as `sep=;`.

**Test.** The case of this name, as an expected failure.
