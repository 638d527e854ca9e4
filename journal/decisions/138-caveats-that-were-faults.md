# Caveats that were faults, and those that are inherent

Every limit and warning in the users' and operators' pages was read for a wrong result, a loss or a leak under the defaults. Nothing here was timed.

## Fixed

**Damage in an outbox's last append dropped it.** Only a later record showed that a record had been synced. A record after each sync would share the damaged block, and syncing it
would add half to a handoff's syncs. A second file now takes the synced size, without a sync. Two cases remain undetectable: damage together with a power loss before the kernel
has written that file, and a truncation exactly at the end of a line, which equals an older copy. A live backup may copy the two files in either order, so that case must open.

**A disk image of an outbox repeated an entry after a restore.** The original had sent it under the old ledger's tag, and the copy used the new one. Stopping at every entry from
before a restore would strand each offline scanner's backlog. The entry now goes out under its old tag first, which gives the kept outcome or `ledger_restored`, and only the latter permits the new tag.
That doubles the round trips of such a backlog.

**Clients trusted a removed node.** This was worse than documented: while every member fails, a client returns to its configured endpoints, and so sent its token to a removed machine.
Revocation lists need a server and the offline CA key, and short certificates need that key daily. The member list now names the removed IDs. The first version checked only handshakes,
but the connection that brings the list returns to the pool afterwards, so pooled connections are checked too.
A sibling: `backup` and `status` used the saved addresses with no check of the certificate's ledger at all.

**`rejoin` used the principals of the last flush point.** A revoked admin could confirm the disks, and a new admin could be locked out; the old test wrote filler until a flush to avoid that.
A file of principals would still miss a change that had committed but was not applied. A waiting node now reads its log. Each voter's report includes its newest record of the caller,
so the majority that a confirmation needs includes any committed revocation. The cost: an only admin whose own rotation was the last entry before a power loss has neither token accepted, and needs the missing machine or `force-rejoin`.

## Inherent

| Caveat | Why it stays |
|---|---|
| Status and metrics accept a revoked token on an isolated node | The node receives the same messages, none, whether or not the token was revoked. It can only refuse everybody, which hides each outage from its operators. The answers hold no key or value |
| curl and proxies trust a removed node's certificate | They hold only the CA's certificate and get no member list. Replacing the CA is the remedy |
| Copies of an outbox repeat an entry under two principals | An image equals, bit for bit, an original that never sent. Only the cluster knows, and it scopes request IDs to the principal so that nobody can read or use up another's. Refusing after every change of principal would discard the backlog of each scanner that gets new credentials |
| The same across two restores, or with no ledger ID at the append | The copy never learned the tag under which the original sent. A credentials directory always has the ID |
| `audit export` without `--trust` uses the ledger's own keys | No file can authenticate itself, and the contract has the command without that flag. It says so on every run. `verify`, which gives the verdict, requires `--trust` |
| A row that was forged with valid checksums is served until the next comparison | No accident does that. Whoever can write a node's data can also rewrite its WAL, which makes it a lying member, and Raft tolerates none. A keyed checksum would not stop the replay of an older table. It takes a Merkle proof per read or a majority's read per condition, at one uncached read per commit already. History and receipts are authenticated |
| Backup jobs of 0.1.0 get no snapshot after the finalize step | That binary verifies each table and cannot read the new ones. It also stores no state statement, so a restore would not use its snapshot. Its backup has every record; one passed `restore --dry-run` in [the trial](137-following-the-guides.md) |
| A backup whose newest part was deleted restores | It equals an earlier backup. Only a version or a checkpoint that is kept elsewhere shows the difference |
