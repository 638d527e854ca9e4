# A replacement dropped the intact records of a damaged chunk

Case: `replacement_drops_intact_records_of_damaged_chunk`. Found by a model tester.

**How it showed.** One inverted byte in the only file of a chunk made the new node skip all its records.

Its cause, fix and tests are those of [a skip after a read error](transient_read_error_makes_replacement_skip_chunks.md).
