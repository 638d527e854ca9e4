# An import executed again in full after a second restore

Case: `import_repeats_after_second_restore`. Found by a model tester.

**How it showed.** 20 additions ran under the first restored ledger's tag. After the next restore, the same command added 20 more.

**Cause.** The import asked under the untagged ID and the current tag only, and keeps no state from which it could know another.

**Fix.** The import sends `Ledger-Match-Tags`. The entry node then looks each request up under the tag of every ancestor, and submits it under the ID that has an outcome, so the leader answers an ordinary retry. Replicas behave as before.

Giving the client the ancestors' tags to try in turn was rejected on paper: after `--keep-client-ids`, the first ID that it tries executes.

**Test.** `tests/TestImportExecutesEachRowOnceAcrossRestores`, with the mutation `outcomes/import-forgets-earlier-tags`.

**Cost.** A new request header. In a restored ledger, each batch takes a linearizable read and a lookup per row and ancestor; this was not timed. Nodes of earlier releases ignore the header, and keep the bug.
