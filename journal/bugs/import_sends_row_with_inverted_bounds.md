# An import sent a row whose min exceeds its max

Case: `import_sends_row_with_inverted_bounds`. Found by a model tester.

**How it showed.** 999 rows executed around the invalid one, and the corrected file repeated them.

**Cause.** `checkLimits` lacked that rule of the node.

**Fix.** It has the rule, so nothing is sent.

**Test.** `client/TestImportSendsNothingIfARowIsInvalid`, with the mutation `outcomes/import-sends-inverted-bounds`. `client/FuzzDecodersAreAsStrictAsTheAPI` looks for further rules that it lacks.

**Cost.** None.
