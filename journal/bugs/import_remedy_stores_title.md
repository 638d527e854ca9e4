# The remedy for a second header stored the title as a key

Case: `import_remedy_stores_title`. A model tester found it while trying to break [the refusal of renamed headers](import_stores_renamed_header.md).

**How it showed.** A file with a title and a key that equals the key column's name was refused with "remove the header and name the columns with --columns".
Doing exactly that stored the title as a key, with exit status 0.

**Cause.** `--columns` skips no title, and two messages and the manual named only the header.

**Fix.** They name the titles too.

**Test.** `importfile/TestRemedyForSecondHeaderNamesTheTitles`, which failed before the fix, and the case.

**Cost.** None beyond that of the refusal.
