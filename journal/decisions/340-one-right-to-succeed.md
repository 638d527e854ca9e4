# One right to succeed

**Problem.** [Journal 215](215-standby.md) gave a failover only to the oldest standby, but a planned switch to any. An oldest standby that had missed the fence of such a switch
still accepted `--accept-loss`, and both successors confirmed writes. The reverse order has the same result: the oldest is promoted while it is cut off, and the cluster, which still serves, is then switched to another.

| Option | Verdict |
|---|---|
| Warn after the switch | What the product did. It prevents nothing |
| The switch waits until the older standbys have durably recorded the fence | Not built. The cluster knows addresses, but not which of them form a majority. The record must outlast an emptied data directory, a cancellation must revoke it, and the pause would include the lag of a third site |
| A planned switch also goes only to the oldest | Chosen. The rule is the one that a failover already had, and it is checked before the fence |

The choice costs little. The other standbys do not follow a successor, so the operator had to stop them after the switch anyway, and now does so before it.

## Why it holds

A standby has the right if the first registered address is its own, in the records that it has. Those records are a prefix of the ledger, and a registration only appends.
Two standbys can therefore both find the right only if the first address was removed between their views, or if they share it. Going through the orders found that both were possible without any confirmation.

| Order, with standbys A, B and C by age | Result |
|---|---|
| A switch or a failover to B or C, whatever A has received | Refused without `--other-standbys-stopped` |
| A switch or a failover to A, and then either to B or C | The second is refused, although B and C may know nothing of the first |
| A switch and a failover to A | Each node accepts one promotion, and a majority decides |
| A switch to A, `cancel`, and any promotion | The fence never carried the right, so nothing has changed |
| `remove` of A while it is only cut off, a promotion of B, and a failover to A | **Was possible.** `remove` took silence for a stop. It now needs `--stopped-for-good` |
| `remove` of B | C becomes second. B never had the right, and has it in no prefix |
| `remove` of A, and a failover to a B that has not received it | Refused, needlessly. The flag overrides that |
| `init` of a fourth standby with the first address of A | **Both were the oldest**, and a majority of A can run without that address. `init` now refuses a registered address |

A wrong confirmation, or a restore beside a promotion, still gives two ledgers. The refusal of a failover whose records end with the fence for another standby stays, and catches some wrong confirmations.

## The final fence

The order of `cancel` and `promote` showed a loss. `cancel` resumed the nodes and then lifted the fence, and a switch could prepare them in between. A run of `promote` that failed because another had overtaken it
lifted the fence too. The old cluster then confirmed writes until it received the statement, while the switch reported that nothing was lost. This was found by reading the code.

| Option | Verdict |
|---|---|
| A lock on the standby's directory | Not built. The manual advises keeping copies of that directory |
| Lift the fence only after every node has resumed | What `cancel` did. It leaves the race, and one node that is down keeps the port fenced |
| The switch makes the fence final, on condition of its version, before it decides | Chosen. The old ledger orders that write and each cancellation. It adds one commit to the pause |

A fence that is not final has no promotion behind it, so `cancel` now lifts it first, and needs no standby node for that.

`upgrade finalize` still does not check a standby's binaries. No such step exists yet: a standby needs cluster version 3, the highest. The release that adds version 4 must make the check, and each standby node already reports its build.
