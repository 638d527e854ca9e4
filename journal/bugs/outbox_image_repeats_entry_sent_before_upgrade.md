# An image repeated an entry that a node of an earlier release had executed

Case: `outbox_image_repeats_entry_sent_before_upgrade`. Found by a model tester of [the first fix of the stalled backlogs](backlog_search_of_all_principals_stalls_outboxes.md), which caused it.

**How it showed.** A current client sent an addition to a node of 1ef112a. After the upgrade, an image of the terminal sent it as another principal, and it executed again.

**Cause.** The client omitted the search for entries that it had appended itself, but the claim is made by the node. That fix had recorded this as a cost, which was the wrong trade.

**Fix.** The search had become cheap, so every backlog asks for it again. A node's result now expires, so it also finds an unclaimed use that followed an earlier search.

**Option that lost.** Searching only for entries from before the upgrade needs that time, which no node knows: both builds run cluster version 2, and a node can go back.

**Test.** The case, `tests/TestConformanceOfTheSearchForABacklog`, a step of `service/TestOpeningIsSearchedOnce`, and a mutation for each.

**Cost.** The first entry of a backlog waits for a scan, whose duration grows with [the rows of old openings](outbox_openings_add_permanent_rows.md).
