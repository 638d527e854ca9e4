# `--ca-file` on a named pipe hung past the timeout

Case `ca_file_fifo_blocks_client` (tests/cases/07-access). Found by a model tester of the fixes.

## How it showed

The command blocked at its first connection. No release has this bug.

## Cause

The client now reads its CA file again, and a second opening of a pipe waits for a writer.

## Fix

Only a regular file is read again.

## Test

The case, which failed before this change and passes with it.

## Cost

None. A CA file on a hung network file system would still block calls; that was not tried.
