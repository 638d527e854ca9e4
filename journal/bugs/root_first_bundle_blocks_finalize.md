# A `ca.crt` with its root first blocked `upgrade finalize`

Case `root_first_bundle_blocks_finalize` (tests/cases/07-access). Found by a model tester of the fixes.

## How it showed

The root of a PKI with three levels counted as an unused CA. No release has this bug.

## Cause

The new check followed issuers in one pass, in the order of the file.

## Fix

It follows the issuers of every used certificate until no more are found.

## Test

The case, which failed before this change and passes with it.

## Cost

None.
