# Until an upgrade is finalized, a disk image of an outbox of release 0.2.0 repeats an entry in a restored ledger if its terminal's clock was ahead (open)

Case: `fast_clock_repeats_outbox_entry_before_finalizing`. A model developer wrote it for a known limit of [decision 151](../decisions/151-moving-outcomes-to-version-3.md).

**Trigger.** A client of 0.2.0 that knows no ledger ID appends an addition while its clock is an hour ahead, and its disk is backed up. The entry commits, and release 0.2.0 restores the cluster. The node is upgraded. The image sends with the current client, before and after the finalize step.

**How it shows.** The image committed its addition again, and the counter was 2. With a correct clock it got `upgrade_required`, and the first outcome after finalizing. The variant with a node from before 0.2.0 was not run.

**Cause.** The entry has no ledger tag, so only the time in its number tells whether it may precede the restore.

**Fix.** None is built.
