# 301. The node only connects its packages

## Problem

`server/node` had 9,509 lines. Ten types held `*Node`, so repair, the scrub, backup leases, security and reads could each reach all state, and no part could be read or tested alone.

## Decision

Each job has a package below `internal/server`, and receives only the objects and functions that it uses. `node` has about 2,700 lines, and the largest new package about 1,100.

| State that lives | Packages |
|---|---|
| As long as the process | `volume`, `peerset`, `security`, `health`, `supervisor`, `backupsource`, `ledgerread` |
| As long as one replica | `instance`, `onlinerepair` |
| Both, in two types | `scrub`, `statereview`, `copies` |

A script moved and renamed the declarations, so the logic stayed as it was. The table of 409 repair decisions did not change. Four things were rewritten:

- The store, the chunks and the WAL had a scrub loop each. They share `scrub.repeatPass`.
- The throttles and the limiter for rebuilds moved to `base/pacing`.
- Three more flags became fields of `repair.State`, and the decision after a failed repair became `repair.DecideAfterRepair`, which the simulator also calls.
- A read reports a damaged chunk to its own instance, so no report can reach a later replica.

## Cost

The split added about 850 lines: imports, option types and comments on exported names. It removed almost none.

## Left as it was

| Item | Reason |
|---|---|
| Three marker files | Release 0.2.0 must obey each after a reversed upgrade; see journal 185 |
| Seven directories of retained links | They differ in whether they outlast a restart, and 0.2.0 removes leftovers by these names. One parent directory would need a migration in both directions. Five of them are now filled by one function, `Pin.LinkFiles`, instead of three. The scrub links the open store's own tables, and `leases.tmp` holds no links |
| `pacing.Governor` beside `pacing.LatencyGovernor` | One follows the WAL's syncs and the other the latency of commits. Merging them needs measurements under load, and none was made |
| The scrubs of the archive and of a backup | They read buckets, and one runs in another process |
| The downloads of `catchup` beside `storage/transfer` | They use different protocols. `transfer` reads pages from the client port with goroutines and real files, whereas a catch-up resumes streams from the peer port, also of 0.2.0, and runs in the simulator |

## Failed attempt

The supervisor's constructor makes its channel of probes. A test that builds it outside a `synctest` bubble and then blocks on that channel inside one never advances its clock, so the tests clear it.
