# Old disks on a majority, in turn, lower the minimum vote position past a committed write (K16)

[Journal 11](../decisions/11-simulator.md) admitted this, and a model reproduced it on real processes. The case is `tests/cases/04-elections/old_disks_in_turn_lower_min_vote_position.py`.

**How it showed.** A write commits on three of five nodes. Before any entry passes between nodes again, each of the three reboots with an earlier copy of its disk. The cluster then serves the state before the write. This is outside the fault model, and no mounted disk holds the write.

**Cause.** A node lowers a minimum vote position that no log reaches, unless a majority knows that it has lost data. An old disk across a reboot does not know.

**Fix.** None. Take another history: the entry reached only nodes 2 and 3 and never committed, node 1 rebooted with its own disk, and nodes 2 and 3 then got old disks. It is inside the fault model, so the cluster must resume. If the leader's knowledge of the commit was only on node 1, both histories end with the same bytes on every disk and the same messages. No rule can wait in one and resume in the other.

**Not built.** Reports could carry commit positions, which would expose the histories in which a later holder knew of the commit. That changes the report and the WAL's metadata, which both earlier releases decode strictly, and leaves the history above. Never lowering stops a cluster inside the fault model until `force-rejoin`, which can lose writes that a disk still holds.

**Tests.** The case, which is expected to fail.

**Cost.** None.

**How it ended.** It is a stated limit of the fault model, with its proof in [journal 166](../decisions/166-old-disks-in-turn.md). The case `old_disks_in_turn_keep_promises` replaces this one.
