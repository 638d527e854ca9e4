# A second reading of the changed fault tests

A model that wrote none of these changes read them.

## The changes of [journal 93](93-the-cost-of-ci.md)

| Change | Verdict | Action |
|---|---|---|
| The recovery test has a fifth of the writes | The old test was wrong: it required an untrimmed WAL. Chunks and snapshots shrank in proportion. But its damage to the log was a replacement that could match nothing, which fewer writes make likelier | It requires that record, and a sealed chunk for each kind of damage |
| 10 of the engine's 40 seeds under the race detector | Weaker: 15 of the 20 concurrent seeds were lost | All 20 run, and the deterministic ones do not |
| A tenth of the simulator's seeds under it | As strict: a seed has one goroutine at a time, and every seed runs without the detector | None |
| The fenced client does not discover members | As strict: it must reach the shared address | None |
| A scrub may end after the last poll | As strict: the limit on restarts is unchanged | None |
| The benchmark accepts a short history page | The API permits it, and the content is still compared | None |

## The checker of [journal 113](113-promise-check-at-full-rate.md)

| Change after a failed run | Verdict | In `experiments/promisecheck` |
|---|---|---|
| Stale statuses of 0.1.0 are exempt | Right: that release has the fault, and the node's status before and after must show it. But the same switch excused a refusal of `as_of` on any node | Both exemptions need a node of 0.1.0, and are counted |
| The final scan waits 180 s instead of 60 | Weaker: it hid a rebuild of 104 s | 60 s, for the last write, the watches and the scans together |
| The script waits for the archive before the export | The eleven failures were the model's, but afterwards nothing failed on an archive that was 49 s behind | The leader's lag is a rule, with a limit of 10 s |
| The script retries the finalize step, and skips a wipe until then | A run could pass without its faults, and one did: its recorder had ended before them | The history must span `-min-terms` and each isolation. The skipped wipe remains the script's responsibility |

The reading found more ways to pass wrongly. Each is now a failure:

- A rule that was never evaluated. A missed alteration also left the exit status 0; the alterations are now a test, which requires one for every rule.
- A request that a restored cluster never answered, and `ledger_restored` for a kept request.
- A read without `read_at`, an empty page with `has_more` in a history or a current scan, and a 410 for a read.
- Two records in one event of a watch, and a record with another request ID than its request.
- A session read from 5 to 5.2 s after a revocation.

The recorder also ordered operations by the wall clock, and now uses the monotonic one.

On five local nodes of b6ffd18, a 40 s recording with six pauses and six kills of the leader, one wiped disk and pruning passed every rule, with 50,757 acknowledgements. It had no other load.

## Later changes

| Change | Verdict |
|---|---|
| The repair test damages a delta after two flushes instead of five | As strict: it needs a delta that the store still links, and it still requires `ErrDamaged` |
| `TestH22` also holds the answers to read queries | As strict: they are the new form of the confirmation that it delays |
| The rebalancer's test expects closes 400 ms sooner | It follows the constant |
