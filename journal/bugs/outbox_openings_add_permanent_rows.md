# Each opening of an outbox adds permanent rows

Case: `outbox_openings_add_permanent_rows`. A model found it by reading. It is the cost of [a client ID per opening](outbox_image_expires_new_entries.md) and of [claims](outbox_copies_send_at_once.md), and breaks the rule that nothing on a node grows with time.

**Growth.** An opening adds one undated client ID for each entry of its longest backlog, up to 32, where a backlog is a run of appends during which the outbox never became empty. Openings with 1, 5 and 100 such entries added 1, 5 and 32 IDs. An opening without an append adds none.
Each ID is one row on each node, and two in a cluster with principals. By its encoding, a row has the principal, the ID and 22 to 35 bytes, so about 65 bytes with names like `gate-17`.
4,000 terminals that each restart daily thus add about 190 MB a year, or 6 GB if every opening has a full backlog. Inactive rows are only on disk.

**Failed attempt.** Keeping the previous opening's client ID bounds the rows. With that change, `outbox_image_expires_new_entries` and `outbox_image_stops_under_own_principal` failed again: an entry that nobody had sent stopped with `outbox_copied`.

**Why the request table cannot be bounded.** An outbox is opened n times, and each time appends and sends an entry. At any later time, a backup from any of those openings may send its entry again, which must not execute. A disk image from just before that opening may send an entry of its own, which must.
The two are offline until then and start from equal files, so their IDs differ only in random bits. The cluster must therefore recognize n random IDs without a miss, and take other random IDs for new. Like a Bloom filter, that needs a number of bits proportional to n.
A bound has to give up disk images or unlimited time offline, or move that set out of the store.

| Option, not built | Verdict |
|---|---|
| Dated client IDs | Every entry expires after 30 days offline |
| One ID per boot | It still grows, and images of a volume within one boot share an ID again |
| Dated claims | It only halves the growth, and an entry older than 30 days needs an undated claim anyway |
| An index in the archive | It would bound the store, but refusals are not in the ledger, and dropping the rows needs a new cluster version |

**Second failed attempt.** In a prototype of the Python client, closing left a single-use token in a volatile directory, named after the last entry's identity. An opening that could delete the token kept the client ID.
Only one copy gets the token, so images within one boot stay distinct. This case passed with 1 ID, and so did the two image cases above.
But a reboot, a crash or a new container has no token, and without tokens 100 openings again gave 100 IDs. The growth of terminals that restart daily is thus unchanged, so it was not landed: it would only have hidden the bug from this case.

**How it ended.** It ended with [one request identity](../decisions/155-clients-under-one-identity.md). An opening now adds one row instead of up to 64. That row is a stated limit, by the proof above. The case now requires one client ID for each opening with a backlog, where it had required a constant bound.
