# Wipes discard records that an earlier release has quarantined (open)

Case: `wipes_discard_records_quarantined_by_earlier_release`. It was known as a limit of [the fix for a damaged header](bug-wipes_discard_open_chunk_with_damaged_header.md), and a model developer reproduced it.

**How it shows.** Two of five nodes had the only intact copies of a write, in an open chunk with a damaged header. They started with 0.2.0-dev after the others had pruned it, and were then upgraded.
They were wiped in turn, each once the other was ready, and no member had the record.

**Cause.** A node links its quarantined files into `ledger.detached` only when it skips to recent chunks. The earlier release had already skipped, so no node lists them. That fix rejected listing all of `ledger.damaged`.

**Fix.** None was attempted, because the case was written just before the release.
