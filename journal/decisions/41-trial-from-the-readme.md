# A trial from the README

A model that had not seen the code followed the README and its pages as a user, an operator and an auditor, on
loopback: `dev`, both examples, import, history and watch; five TLS nodes with a directory archive and pruning,
principals, add, replace and remove, a rolling restart, a wiped disk, renewal, backup, restore, and recovery from two of five;
then every audit command, receipts, kept checkpoints and the Python verifier on copies. S3, `force-rejoin`, client certificates
and an own CA were not tried.

Every documented procedure worked as printed. The findings came from mistakes, and from commands that were written apart.

## Fixed, most harmful first

| Finding | Fix |
|---|---|
| With `LEDGERKV_CREDENTIALS` of cluster A exported, as security.md suggests, `member remove 3 --cluster-dir B` removed node 3 of A. Only `add` compared the ledger IDs | Every member command compares them first |
| `--to 00000000000000000010`, padded as in a chunk's name, meant version 8, because pflag reads a leading zero as octal. `restore --to` has the same flag, and `--request-number` had the same parser | They are decimal. A transaction ID in place of a version gives an error that names its version |
| Repeating the first documented `--save-checkpoint kept.note` replaced the auditor's only evidence without checking it | The existing file is the default of `--checkpoint`. Refusing to replace it was the alternative, but then the safe command is the longer one |
| One second after three of five idle nodes were killed, `status` printed "Node 2 leads" and exited 0 | A leader without links to a majority does not count |
| `--credentials cluster`, for `cluster/admin`, has no endpoints and fell back to those of `dev`, so a write could reach a development cluster. `LEDGERKV_ENDPOINTS` also beat the endpoints of `--credentials`, against security.md | Credentials never select the `dev` endpoints, and the flag wins |
| `audit compare X X` printed "2 replicas agree" | One directory given twice is wrong usage |
| `status` showed no archive failure or alarm, and `init` accepts a mistyped archive path | The `STATE` column shows them |
| A kept checkpoint or a receipt with a byte order mark, CRLF or UTF-16 failed like a forgery. `trust.json` and UTF-16 credentials failed with messages about single bytes | `internal/textfile` normalizes them, and the Python verifier does the same. Signatures are checked afterwards |
| `.DS_Store` or `Thumbs.db` in a copy failed the audit | Both verifiers ignore the files of file managers; any other file still fails |
| A data directory or a backup as `LEDGER_DIR` failed with "foreign file", status 1. `LOCATION/LEDGER_ID` as a location held "nothing of ledger" `LEDGER_ID` | Status 2, with the argument to use |
| One flag had the names `--archive-credentials` and `--s3-credentials` | The second |
| No cause or remedy for: a missing backup or credentials directory, an untrusted CA, `principal add` run twice. `status` suggested `dev` for explicit endpoints | Messages |
| `init` printed a data directory inside the node directory, which operations.md forbids | The commands stay pasteable for a local trial, and a line states the rule |
| The README linked neither history.md nor import.md. guarantees.md had no promise for history, watches, receipts, import, pruning or backup. architecture.md lacked three mechanisms and several packages | Rewritten |

## Left

| Finding | Why |
|---|---|
| `/readyz` of an idle leader stays 200 for a while after it loses its majority: 0.6 s in one run with two voters, and over 1 s with five | It follows the idle election timeout. No write commits meanwhile |
| A first start reports "cannot prove that its disk is current" and "or from 3 that are not recovering", although it needs every member | The text comes from the rejoin poll, which a cosmetic change should not touch |
| `https://` to a plain port retries for the whole timeout before it names the cause | It changes the client's retry policy |
| `renew-certificate` renews a removed node | The cluster directory need not know of the removal. Members refuse the node |
| `member replace`, repeated after it has completed, reports an address in use | Safe, but it does not say that the work is done |
| `status` exits 0 for a degraded cluster and `fleet status` 3; only `member` and `renew-certificate` take `--cluster-dir`; `audit export` and `replay` print JSON but refuse `--json` | The first is now documented; the others give a usage error |
| A missing `--config` or import file gives status 1, and a missing `--trust` file 2 | Harmless |
| `txn` and `config.toml` refuse UTF-16, with the cause, while `import` accepts it | The message is enough |
| `audit export --from` beyond the end prints nothing, with status 0 | It is a filter |
| The Python verifier reads neither `--archive` nor a backup's open chunk | audit.md says what to give it |
| Counts have no singular ("1 chunks"), and `--help` lists the commands without groups | Cosmetic |
