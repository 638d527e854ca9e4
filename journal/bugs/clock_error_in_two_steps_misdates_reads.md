# A jump of the clocks that was corrected in two steps left reads by time wrong

Case: `clock_error_in_two_steps_misdates_reads`. A model tester found it while testing the fixes of retention and the archive. Release 0.3.0 has it too.

**How it showed.** After jumps of +4 s, -2 s and -2 s, a read by time returned the value of 4.1 s earlier.

**Cause.** A jump was matched only with the previous one, and the remainder of a match was dropped. A jump within a stored period was taken for stored, and not counted.

**Fix.** The detector sums the unmatched jumps backward, and spoils all the time since the sum was zero. A match keeps its remainder. A jump counts as stored only once the evidence has changed.

**Test.** The case, and three more schedules in `TestUncertainPeriodsCoverEveryWrongReadByTime`.

**Cost and limits.** More periods are uncertain. A jump that no leader has recorded, because it died first, is still missing from the sum; see decision 381.
