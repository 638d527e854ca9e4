# The checks of release 0.3.0 as a user

A model followed the documents on a 32 vCPU machine that other work kept at a load of 80 to 200. Except in the last section, no wait or duration below is a measurement of the product.

## The upgrade from 0.2.0

Five nodes with TLS and a pruning directory archive were upgraded one at a time, went back to 0.2.0, were upgraded again and were finalized. The load was `bench --driver client` of 0.2.0 at 1,500 handoffs a second,
and a Go and a Python outbox of 0.2.0 that sent throughout. Four more outboxes of 0.2.0 had crashed with 100 pending entries each, after the first had committed.

| Check | Result |
|---|---|
| The load | Its checks of the answers and the final state passed in both of two runs, with 192,248 and 148,727 commits and no unknown outcome |
| The pending outboxes, two with their old client and two with the new one | Each counter and each history has exactly 100 writes. An image under another principal got the same results |
| The outboxes that kept sending | Each result is a commit, and the counter and the history agree with them |
| `audit compare --archive`, `audit verify` and `audit replay` | The five replicas and the archive agree, and every voter attests every chunk. In the second run, the Python verifier also accepted the extracted archive |
| After the finalize step | The old `backup` and the old `serve` are refused, and so is the old location. The old binary restores that location, and the new one a new location |

No step failed. Comparing the commands, the Go and Python APIs and the alerts of both releases found two breaking changes and one alert that the changelog lacked.

## Stored data

`TestDataOfEveryReleaseOpens` passed with the ten fixtures of 0.1.0, 0.2.0-dev and 0.2.0, and `TestConformanceOfStoredOutboxes` with the four stored outboxes. Release 0.1.0 had no outbox.
The fixtures of 0.2.0 had been written by separate edits of one test. The test now writes [each kind](../../tests/testdata/releases/README.md), and a superseded, a promoted and a following node.

## Installation

Each of these committed a handoff against three nodes with TLS, outside the checkout.

| Part | From a package | From a `file://` git URL |
|---|---|---|
| Binary | The archive for `linux-amd64`, which two builds gave byte for byte | `go install` in its clone |
| Go | A module ZIP file of the tree, through a directory as the proxy | `replace` with its clone |
| Python | A wheel | `pip install 'git+URL#subdirectory=python'` |
| TypeScript | `npm pack` in the archive | `npm pack` in its clone |
| Java | `java/build` in the archive | `java/build` in its clone |

The machine had no Python package index, so pip ran with `--no-build-isolation` and the system's setuptools. The four other archives and Maven were not tried.

## Two cores

In a fresh clone under `taskset`, the README's handoff and the tutorial printed what they document.

| Command, on commit 849b1122 | Result |
|---|---|
| `go run ./cmd/ledgerkv bench --local`, with an empty build cache | 5.5 minutes, most of it the build. Its checks of the answers and files passed, but it exited with status 1, since it could not offer its 1,500 handoffs a second. So did a second run |
| `go test ./...`, with the cache of that build | It passed in 11.4 minutes, and took 19.7 minutes of CPU time. **That misses the target of 5 minutes** |

The host withheld 8 to 28% of the processor time, and other work shared the two cores. In two more pairs of concurrent runs, release 0.2.0 failed to offer the rate too: it committed 184 and 323 a second, and this release 68 and 716.
So both commands were repeated on an idle machine. The slowest packages were `audit`, `catchup`, `archiver`, `store`, `simulation` and `history`, with 103 to 161 s each.

## On an idle machine

Each command ran once with the product code of commit 3389148f, on an idle 32 vCPU AMD EPYC virtual machine, with the modules already downloaded. Two cores means `taskset -c 0,1`.

| Command | Cores | Build cache | Result |
|---|---|---|---|
| `go run ./cmd/ledgerkv bench --local` | 2 | Warm | Valid, in 30 s: 1,482 of 1,500 handoffs a second, with a p99 of 17.9 ms |
| The same | 32 | Warm | Valid, in 36 s: 29,665 of 30,000 a second, with a p99 of 5.1 ms |
| `go test ./...` | 2 | Empty | It passed in 7.4 minutes. **That misses the target of 5 minutes** |

About 1% of the handoffs are refused in every run of this workload. The slowest packages were `simulation`, `bench`, `archiver`, `store` and `audit`, with 25 to 48 s each. The tests were not timed with a warm cache.
