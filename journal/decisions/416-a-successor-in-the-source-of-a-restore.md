# A successor in the source of a restore

**Problem.** With a predecessor's `trust.json`, `restore` and `recover` exited with status 0 and lacked the writes and revocations of its promoted standby.

| Option | Result |
|---|---|
| Follow the successor by its signed statement | Not built. The statement is in the successor's own records, so the command would have to trust a genesis before it can check it. The operator has the right file on each node |
| Fail only for a final fence | A promotion with `--accept-loss` has none |
| Fail for every later ledger in a location | Not built. Each restore into the shared archive leaves such a ledger, so a second drill would fail, and so would the repeats that the command's own warnings ask for |
| Fail for a promoted successor, and warn of any other | Kept |

A ledger counts as promoted if the newest fence in the kept or discarded records is final, if its genesis is marked as complete, or if those records register its ID as a standby's.
Release 0.3.0 registers no ID, so after such a registration every later ledger counts. A failed search fails the command if the ledger has had a standby.
The descriptions in a location are not authenticated; a forged one can only make the operator give `--ignore-successor`.

**Cost.** Two requests for each ledger in a location, which was not measured for a bucket of a large fleet.

**Limit.** A ledger that an earlier restore started, and that went on to serve, gives only a warning, because nothing in the location tells it from a drill.
