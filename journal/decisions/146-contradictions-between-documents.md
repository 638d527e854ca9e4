# Contradictions between documents

A model that listed the promises found 15 pairs of statements that contradict each other. Where the product breaks the stronger one, that is a bug; otherwise one page is imprecise.

| Subject | Finding |
|---|---|
| Exit statuses of `status`, `import` and `audit` | The tables were incomplete, and were corrected with the fixes of those commands |
| A watch's first event | The product sends the start position first. history.md still had the earlier behaviour |
| Reads without a majority | The limit of 5 s is what makes a revocation take effect on a node that is cut off, and both cannot hold. Three pages now name it |
| Refused requests in a snapshot | It holds their outcomes, which a retry needs, and neither keys nor values |
| Recovery "whatever the state of its disk" | A node must not repair a diverged ledger by itself, since its copy may be the right one. recovery.md names the exceptions |
| Resending after `ledger_restored` | A client resends only under an ID that no other ledger has seen. The rule for client authors lacked half of that condition |
| `committed` never changes | That holds per ledger, and a restore starts another one |
| Retention of outcomes | The Go page lacked the limit of one day |
| Commits and the archive | Only bulk writes are slowed, and only while the archive advances or has just stopped |
| Clocks | They set record times and expire dated client IDs, and decide nothing in replication |
| Dated IDs | Those of outboxes and imports are undated on purpose, since they must outlive any outage |
| Going back to 0.1.0 | upgrading.md lacked the condition on member tables |
| `history_unavailable` | It also reports a scan whose index exceeds its limit |
| Snapshot interval and member count | ledger-format.md has the limits of the format, and the other pages the narrower ones of the product |
