# Audit commands print and pass only signed records

## Problem

A forger altered one value, recomputed its checksum and cut off the later checkpoints. `audit verify` counted the value under "ok", and
`audit export` printed it, because only `verify` checked signatures. `receipt verify --checkpoint` passed two signed roots of one tree size.
Nothing here was timed; the options were weighed by reasoning.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| An unsigned tail | The verdict and the output end at the signed version, and the command says what it omitted | Failing: every running or killed node has such a tail, so auditors would pass `--allow-unsigned` always |
| Finding the signed part | One scan holds spans of frames back until a verified checkpoint covers them | Running `verify` first: `--from` would cost the whole ledger, and an archive could serve other bytes the second time |
| Keys without `--trust` | Those of the first record, which the output says | Requiring the flag, which breaks every existing command line |
| Membership changes before the range | Read only when the known keys fail | Always reading them: 1 TB per day of ledger. A majority of former voters can rewrite everything after their term anyway, and only a kept checkpoint excludes them |
| A receipt and a checkpoint of unrelated sizes | Status 0 and "not compared"; `checkpoint` and `audit verify` take both files and relate them | Failing: the check of former signers needs exactly such pairs |

An inclusion proof divides its tree into subtrees, and each of them ends a prefix whose root follows. So a receipt commits to about log2(size)
roots, and to one for each handover. Both verifiers put all roots of both inputs in one map from size to root.

## What the change would have broken

An export directly after a write, or after stopping the cluster, would have lacked up to half a second of acknowledged transactions.
The commands therefore wait for the signature while the open chunk is less than 2 s old, and a node that gets SIGTERM waits up to 1 s for it.
The first version missed the last write in 1 of 15 stopped replicas, probably a follower that had not applied it yet, so a linearizable read now precedes the wait.
After SIGKILL of all nodes, the tail stays unsigned until the next start.

## Siblings found by reading

- `compare --from` passed two forks whose chunk boundaries differed, because no two chunks had the same first version and so none was compared.
- `--checkpoint A --save-checkpoint B` replaced B unchecked, although B could be the only evidence of a fork.
- `compare --trust` ignored the flag without `--archive`.
- The root of a checkpoint came from a second read of one block, which was not compared with the first. An archive could serve a forged
  record to the scan and the genuine one to the root. The whole block is now compared, and each span carries a SHA-256 of its frames.

## Cost

Export hashes and decodes each selected frame more often than before. `snapshots` and `members` read each selected frame a second time, and
every command reads one block per chunk again, serially, which adds requests on S3.
