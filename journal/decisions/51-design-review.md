# Review of the code's design before 0.1.0

A model that wrote none of the code read it as a new maintainer would, and changed structure and names but no behaviour.
It read the non-test code of the server, the public packages, the commands, the load generator, chaos and most of the simulator.
The tests, `internal/mutation`, the small support packages, `examples` and `experiments` were only scanned:
for dead code, duplicates, long functions and tests without an assertion.

## The public API

After the release, an exported name of `client`, `ledger` or `audit` cannot be removed without breaking a user.

| Finding | Options | Chosen |
|---|---|---|
| `audit` had most operations twice: for a directory, and for a `Source` | Keep both, or only the `Source` form | `Source`. Six of the seven directory forms had no caller outside tests |
| `client.ArchiveStatus` and `client.ImportMapping` were aliases of internal types | Keep the aliases, or repeat the fields | Repeat them. An alias has no public documentation, and lets an internal change break users |
| `ledger` exports the primitives that the server builds chunks with | Move them to an internal package, or say which names are stable | `ledger/doc.go` says it. The move would have touched every storage package just before the release |
| `audit` and `ledger` had no example | | Six that run, on files of a three-node cluster. The client's four need a cluster, so they only compile |

## Structure

- Files with several jobs were split by moving declarations, in `consensus`, `replica`, `node`, `store`, `chunkstore`, `requesttable`,
  `archive`, `catchup`, `bench`, `importfile`, `cli`, `client`, `ledger` and `audit`.
- Written once now: reading frames, reading a file with a size limit, loading `trust.json`, a cancelable sleep, the wait for a
  current replica, the error for a missing subcommand, and the file names of a data directory and of an archive.
- Metaphors became technical terms: electorate is `voterSet`, tenure is `leaderTerm`, and a stranger is a non-member.
- The simulator named result codes by position, and lacked two. No simulation produces them yet; the first would have panicked.

Users see three changed messages: for a missing subcommand, for an audit input above 16 MiB, and "permanently" for "for good".

## A failure

A rename and a file split broke 6 of the 95 mutations: they applied, but did not compile. `go test ./internal/mutation` passed,
because it only matches each anchor; `go run ./internal/mutation` found them. Run it after moving code that a mutation changes.

## Left as it is

| What | Why |
|---|---|
| `store`, `catchup` and `archive` each declare a `Throttle` type; three packages have `sendSignal` | A few lines each; sharing them would add a package |
| The client repeats the server's JSON structures | The public types must not follow internal ones |
| `pki.IssueClientCertificate`, `fault.ReserveAddresses` and `fault.StartSuccessor` are unreachable from the binary | Tests of other packages call them |
| `fleet bench` calls clusters without faults "calm" | The word is a key of its JSON result and of the recorded measurements |
