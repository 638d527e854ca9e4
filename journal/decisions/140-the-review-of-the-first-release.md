# What remained of the review of release 0.1.0

Each item of that review was compared with the code. The layers, the `service` package, the cluster version, the smaller types, the names of files and the missing pages were done;
[journal 94](94-duplicates-and-the-idle-node.md) and [journal 112](112-four-mechanisms-judged-alone.md) cover most of the rest.

| Item | Decision |
|---|---|
| Three plain HTTP clients, in `backup`, `devcluster` and `localcluster` | One, in `client`. The copy in `backup` had [missed a certificate check](138-caveats-that-were-faults.md) |
| The connections of the Go client and of the load generator | Both stay. One moves an exchange between goroutines to hedge, and the other must not share the code that it checks |
| The history models, and the two snapshot transfers | They stay, for the reasons in journal 94. A token-based search for clones (`dupl`, 75 tokens) finds only two similar definitions of commands |
| `replica.compaction` | Now `walTruncationState` |
| Pebble's constructor named `ForTest` | It stays. It differs from the default only by a ticker, which cost half of an idle node's CPU time. The version is pinned, the wrapper has a test, and a store of cluster version 2 uses no Pebble database |
| The simulator's own supervisor | Not done. The simulator has late timers and the engine's compactions, but the node's supervisor blocks on real files and peers, so only the process tests run it |
| Three aliases of `pacing.Throttle`, which only kept the old names compiling | Deleted |
| Dead code | `deadcode` finds two product functions that only tests call, and a search by name a few more methods of that kind. No function is unused |
