# `audit verify` checked signatures on a second read that it did not compare

Found by a model tester, by reading; it was a lead without a script.

## How it showed

An archive that serves a chunk with a forged checkpoint first, and one without it second, passed the check of signatures. This was shown in a unit test only.

## Cause

If an earlier chunk changes the signers, a chunk's signatures are checked again on a second read. Nothing required that read to return the same records.

## Fix

The second read ends at the first one's last version, and must reach the same Merkle root.

## Test

`audit/TestSecondCheckOfSignaturesNeedsTheSameChunk`. It failed before the fix, and passes with it.

## Cost

None.
