# A rotation behind a retrying proxy deleted the only valid token

Case `rotation_through_proxy_deletes_new_token` (tests/cases/06-verdicts). Found by a model tester of the operator's tools.

## How it showed

nginx with its default retries repeated a committed self-rotation on another node, which answered 401 `not_submitted`. The command then deleted `--output-dir`.

## Cause

The command took every outcome but `unknown` as proof that the change had not happened. An outcome covers only the attempts that the client made itself.

## Fix

A rotation that drops credentials never deletes its directory. `principal add` and `member add` keep theirs also after a 503 or 429 from a node, which says nothing about an attempt on another node. They still delete it after a refusal that every node would give, and when no connection could be made.

## Options that lost, and wrong guesses

Asking `whoami` with the new credential before deleting it was rejected: the first attempt may still be delayed in a paused node, and commit after that check.

## Test

`cli/TestSecretIsKeptUnlessEveryNodeWouldRefuseTheChange`. It failed before the fix, and passes with it. `member add` uses the same function, and has no test of its own for this.

## Cost

After some failures, a directory with an unused secret remains, and the error says how to check it.
