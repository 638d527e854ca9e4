# Test of the fixes of groups 17 and 18

This is a model tester's report. Each find has a case and a file in [bugs/](../bugs/), which says whether it is fixed. The tester's load scripts are not kept.

The build was that of 188ff99b. The clients and nodes called old are those of 0d5f3ecf, release 0.3.0 and release 0.2.0.

## Finds

Each case fails on this build, passes with its control, and passes on release 0.3.0. All four are thus regressions.

| Case | Class | Commit |
|---|---|---|
| `clock_jump_past_certificate_expiry_stops_cluster` | cluster stall | 4e95cb79 |
| `anonymous_requests_prevent_promotion` | cluster stall | e8e11f64 |
| `anonymous_requests_delay_first_write_of_clients` | stall | e8e11f64 |
| `renewal_refuses_directory_of_standby` | promise | d879a5b1 |

## What held

- **Members,** once from 0.2.0 and once from 0.3.0, under writes: a rolling upgrade, going back, renewals of new and old nodes, wiped nodes, replacements by new and old nodes
  from a second CA, an addition, and a wiped node whose peers were all replaced from a third CA. All nodes were ready within 1.2 s of each step, and none of 1,071 confirmed writes was lost.
- **Outboxes:** Go, Python and Java, each old and new, took turns on one directory in 518 processes, most of which were killed at a random time. Each of six runs had a planned switch.
  Three had a full disk, and the other three flushed copies in the successor. In two, the nodes were also killed, paused, wiped and renewed. All 19,444 returned appends executed once
  and in order, with one outcome in every copy, and no failed append executed. Sending failed for lack of space only in the runs that refilled the disk after the reserve was released, as documented.
- **Session tokens,** over HTTP under those node faults: none of 1,308 session reads at a refusal's `read_at` was older than the refusal's value.
- **4,000 Go clients** connected and wrote at once, and again after a kill of the node: no error, and at most 1.8 s (0.3.0: 1.7 s).
- **Guards:** the commands of all three releases rotate the only admin between tokens and certificates. Principals can be added and updated in mixed clusters. A principal with only `create` gets no receipt of another's write.

## Changed tests (read, not run)

| Test | Verdict |
|---|---|
| `TestConformanceOfOutboxAfterAFailedSync` | As strict. The link lets Java reach the sync. As before, any error satisfies the assertion on the failed append |
| The split of `outbox-repair` | Stricter: Go and Python run the same tests, and Java gains those of damage |
| `TestMemberIsReplacedAfterAChangeOfAuthority` | The same assertions. It no longer shows that a renewal works without the flag when the query fails, which is the intended change |
| `TestConformanceOfRetentionAndDeleteByPrefix`, which neither list names | It expects `unknown` in place of `refused` after a partial deletion. That is as exact, and matches the new contract |

The commits of these two groups removed no test, and changed no existing case.

## Leads without a test

- Watches, and the session tokens inside the four clients, were only read. TypeScript was not run. No restore was run, and no outbox crossed a promotion with `--accept-loss`.
- A client of 0.3.0 does not clear `undisclosed`. If it shows the first refusal of a batch that a new client wrote, and crashes before the acknowledgement, a new client may execute that entry after a lossy promotion.
- A log whose disclosure record is damaged, and whose marker is then deleted, has an undisclosed batch again, with the same effect.
- A new node that has missed the replacement of all its peers by nodes of 0.3.0 from another CA gets no membership history from them, and may refuse them for good.
- The queue of anonymous callers also delays a load balancer's probes on a kept connection, which could take a healthy node out.
- Java's `findSuccessor` makes up to four lookups of 2 s each, without regard to the call's deadline.
