# 189. Two tiers of tests

## Problem

The README's `go test ./...` took 25 minutes on two cores, and had never passed there. CI ran only 114 of the 591 fault cases, because its list named the cases to run, so a new case was left out unless someone added it.

## Tiers

| Option | Verdict |
|---|---|
| `go test -short ./...` in the README | Plain `go test ./...` would still exceed Go's default timeout |
| More parallelism | The suite is bound by CPU time ([93](93-the-cost-of-ci.md)) |
| The build tag `process` for the full tier | Chosen. The tests are unchanged, and CI runs both tiers |

I guessed that tagging `tests/` would be enough. Without it, the other packages still took 680 s of CPU time, of which the simulator had 217.

| Step | Two cores of a busy machine, empty build cache |
|---|---|
| Tag `tests/` and `experiments/`, 12 simulator seeds instead of 200, and three smoke tests | 9 min 47 s, with 1,030 s of CPU time |
| `tests/` built the server without cgo, which compiles every package a second time. The default tier now keeps the caller's setting | `tests/` had taken 99 s |
| About 25 tests of 3 to 30 s call `tier.SkipUnlessFull` | They had taken about 200 s in all |

[188](188-cost-of-cluster-version-3.md) has the time of the result on an idle machine.

## Fault cases

`covered_cases.txt` now names the cases that CI may omit, each with the test of the same fault, and a test fails if that one no longer exists.
The list began with the first test that each case's journal file names, for 363 cases. A model reader checked every line, and deleted 38 ([186](186-changed-tests.md)). No case was deleted for having an equivalent.

Running all 590 cases took 13 minutes with 14 jobs on a loaded machine, which would have put CI over 25 minutes.

## Two causes of random failures

- **Ports.** Tests reserve a TCP port with a UDP socket of the same number, which also holds while a node is stopped. The etcd experiment chose its ports in the same range with only a trial listener, and CI runs it beside the process tests.
  That would explain the one failure in which a stopped node's port was taken, but I did not reproduce it. The two tests of `dev` had the same flaw in ranges of their own. All three now use the reservation.
- **The soak test** failed when a slow machine had not sent all scheduled requests 10 s after the end. It now waits two minutes, as the other tests of `bench` do, and still requires that every request is sent and checked.
