# An audit of a live archive failed when the open chunk was sealed

Case `audit_of_live_archive_loses_open_chunk` (tests/cases/06-verdicts). Found by a model tester of history and audit.

## How it showed

`export`, `snapshots` and `compare` with `--archive` sometimes failed with "inspect N.open: object does not exist".

## Cause

A command lists the archive several times, and only the newest listing's assembled chunks were kept. The reader still used the name of the open chunk from its first listing.

## Fix

An open chunk is found by its first version: among the assembled chunks, sealed or not, then among a backup's tails, and then among the archived chunks. That also covers a tail that a later backup replaced.

## Options that lost, and wrong guesses

Freezing the first listing would be simpler. But a directory that is pruned during the audit needs chunks that were archived after that listing.

## Test

`archive/TestListedOpenChunkStaysReadableAfterItIsSealed`. The case failed before the fix, and both pass with it.

## Cost

One listing of the tails for each opening of a backup's open chunk.
