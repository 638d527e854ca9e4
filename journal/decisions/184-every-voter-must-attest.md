# 184. `audit compare` requires every voter's attestation

## Problem

Auditors require that every replica matches. With two of five nodes stopped from the start, `audit compare --archive` printed
`ok: the attestations of 3 nodes match` and exited with 0. It checked each attestation that existed, and never asked which should exist.

## Decision

For each sealed chunk, the voters are those of the membership at its last version, from the archived handovers. The command lists each run
of chunks that a voter has not attested, and exits with status 1.

| Question | Options | Choice |
|---|---|---|
| A running cluster attests a chunk only after its upload | Ignore the newest chunks, or wait | Wait up to 10 s. Ignoring them would pass a node that stopped a minute ago. An audit beside a dead voter takes those 10 s longer |
| A rebuilt or removed node never attests what it missed | Exempt it, or fail | Fail, since the archive cannot show that the gap is harmless. `--allow-missing-attestations` lists the gaps and exits with 0 |
| Chunks from before a restore | Require the new voters, or none | None: the parent's voters wrote them, and the parent's `trust.json` audits them |
| A flag that turns the check on | | Rejected: the default would still give the wrong answer |

Two restore tests compare a directory with the archive of a cluster that was stopped before all nodes had attested. They now pass the flag, which is the check that they had before.
