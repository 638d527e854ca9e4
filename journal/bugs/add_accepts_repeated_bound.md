# add dropped the first of two bounds

Case: `add_accepts_repeated_bound`. Found by a model tester.

**How it showed.** `add KEY 100 --max 5 --max 500` committed.

**Cause.** `singleValueFlagNames` lacked `min` and `max`.

**Fix.** Both are in the list. `import --dry-run --after-restore` is a usage error too.

**Test.** `cli/TestFlagWithoutEffectIsRefused`.

**Cost.** None.
