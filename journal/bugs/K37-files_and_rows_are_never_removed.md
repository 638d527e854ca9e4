# Damaged originals, undated client IDs and the chain were never removed (K37)

Journals 28 and 85 admitted this. No run filled a disk with them.

| What grew | Can it fill a disk of the documented size? | Result |
|---|---|---|
| `ledger.damaged/`, `wal.damaged/` | Yes. Each repair can add whole chunks or segments, and only an operator removed them | A node that is ready and lacks no chunk deletes them first when it [frees retained files](retained_tables_fill_disk.md). Until its disk is low they stay as evidence |
| Rows of undated client IDs | Only as any other live row. Each takes the principal, the ID and about 20 bytes, and a committed request creates it | Kept. The row is what keeps a late retry from executing twice, and dropping it would change what replicas do at a released cluster version. The sizing rule now counts these rows as live state |
| The chain of memberships | No. Each change, which needs an admin, adds one record and one signed note to every flush point. At an estimated 2 KB, 1,000 changes add 80 MB to 40 retained deltas | Kept. Every receipt and audit verifies it from the genesis record |
| `damaged/` in a backup location | It is not on a node. A backup adds an object only when it repairs one, and prints that | Kept |

**Tests.** Those of the retained files cover the measurement and the order. The deletion of `wal.damaged/` was seen once on a real node, and has no test.

**Cost.** Near a full disk, the evidence of earlier damage is lost.
