# A connection reset made a replacement skip an intact chunk

Case: `connection_reset_makes_replacement_skip_chunk`. Found by a model tester.

**How it showed.** Beside a lost chunk, one failed transfer counted as proof that no peer had the next one.

Its cause, fix and tests are those of [a skip after a read error](transient_read_error_makes_replacement_skip_chunks.md).
