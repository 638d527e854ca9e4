# The guide for keys overwrote the previous cluster's CA key and token

Case `offline_key_move_overwrites_other_cluster` (tests/cases/06-verdicts). Found by a model tester of the operator's tools.

## How it showed

Step 3 of docs/guides/keys-after-init.md, followed for a second cluster with the same medium, replaced `ca.key` and `token` of the first, with exit status 0.

## Cause

The guide moved files that have the same names in every cluster into one directory.

## Fix

The guide creates a directory named after the ledger ID, and stops if it exists. It copies, syncs and only then removes, since a move to another file system is not durable.

## Options that lost, and wrong guesses

`mv -n` exits with status 0 in many versions when it skips a file, so the operator would believe that the key was moved. The cluster's name is not unique, and a restore keeps it.

## Test

The case runs the guide's own block for two clusters. It failed before the fix, and passes with it.

## Cost

None.
