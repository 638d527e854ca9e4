# A snapshot with an altered format_version was never replaced

No case script. A lead that a model tester saw once.

**How it showed.** One changed digit made the nodes' tasks fail for good, with no alarm.

**Cause.** An unknown format version counted as the work of a later release, and not as damage.

**Fix.** A running node takes it for damage, because its cluster writes no format that a member cannot read. That covers handovers and `archive.json` too. `restore` and `audit` still name the unsupported format.

**Test.** `archive/TestSnapshotWithAnAlteredFormatVersionIsReplaced`. Mutation: `last-copy/excuse-a-format-version`.

**Cost.** A later format must wait for a cluster version.
