# 183. An import never chooses between two layouts

## Problem

Release 0.2.0 took the first line that names the key column for the header, and then weighed evidence for another reading in three
separate detectors: decimal commas, the form of the keys, and the types in a renamed header. Each was written for one tester's file.
Four files still gave wrong keys with exit status 0 ([case](../bugs/import_misreads_ambiguous_layouts.md)), and a refused file could only be edited,
because no flag stated its layout. Two real files were refused wrongly: the UN/LOCODE list has the code `SUM`, and `--trim-space` ran only after parsing.

## Options

| Option | Result |
|---|---|
| Require `--separator` and `--header-line` unless line 1 is the native header | Exact, but every ordinary file would need two flags, and every script would break. Not built |
| More evidence for the detectors | 0.2.0 tried it. `Type,Container / Container,2026 / Pallet,1200` and a titled table are the same bytes up to the words, so no evidence separates them |
| List the layouts that fit, and refuse if there are two | Chosen |

A layout is a separator and a header line. The first one is the only one that is ever read, and the others can only cause an error, which prints the flags for each.
A key that equals its column's name is refused unless `--accept-key` names it. That flag also accepts a key such as `Total`.

## What is still not exact

Read literally, any row with the key column's name as a value is a header under a block of titles, so a list with a column of "Container" and "Pallet" would need a flag.
Two bounds keep such files free of flags: three different rows with the name in one column make it a value, and a line with a digit is no header after more than ten rows.
A file is misread only if its first line names the key column, has as many cells as the real header, and either ten such lines or two more headers follow.
The search covers the first 256 KiB.

## Numbers

`--dry-run` on 3,000 generated tables of each kind. A quarter of their rows have the key column's name as a value, and most have two to five rows, so they are far more ambiguous than real files.

| Tables | 0.2.0: right / refused / wrong | Now |
|---|---|---|
| Plain header | 2,084 / 916 / 0 | 2,045 / 955 / 0 |
| One title of random words and separators | 1,174 / 1,826 / 0 | 1,156 / 1,844 / 0 |

That generator found no wrong key in 0.2.0 either, so it shows only the cost: 39 more of 3,000 plain tables need flags. The four files of the case show the gain.
The UN/LOCODE list (`code-list.csv` of github.com/datasets/un-locode) now imports all 116,476 rows, where 0.2.0 stopped at line 4,499.

Three files (210 lines) were deleted, and two (173 lines) added, one of them for `--trim-space`. With the three new flags the package did not shrink.

## Wrong guesses

- I first let a second header count only if rows follow it. The seeded test of reordered tables then misread a sorted file whose header had moved to the last line.
  A line without a digit is therefore suspected wherever it stands.
- `csv.Reader.TrimLeadingSpace` looked sufficient for `--trim-space`. It also removes a tab that is the separator, and leaves the space after a closing quote.
