# What a node knows before it has caught up

**Problem.** A node took its store for the present while that was replaying. It confirmed writes before it had asked a standby, accepted a replaced succession key, forgot the members' addresses, and lost unsigned revocations.

## Serving

| Option | Result |
|---|---|
| Serve nothing before a first linearizable read | Not built. Every cluster would pay, also without a standby: a restarted node could neither forward writes while it catches up nor serve session reads without a majority |
| Pause for each new standby address | Not built. `standby init` would stop the clients for up to 1 s, as the new nodes do not run yet |
| Pause for settings that are applied before the process's first linearizable read | Kept. The pause ends with a poll that used those settings |

A node can accept a write before it has applied the settings, so the leader checks too: it has applied everything before it evaluates, and decides no request while it awaits the poll or knows a successor.

## Files

| File | Directory | Content |
|---|---|---|
| `succession-key.json` | Configuration, on members too | The newest key and its version |
| `standby-endpoints.json` | Configuration | The endpoints of the newest membership |
| `standby-vote.json` | Configuration | [The vote](393-deciding-a-promotion.md) |
| `standby-unsigned.json` | Data | System writes beyond the last signed record |

One file for all was rejected. The first two are hints whose damage or failed write must not stop a node, the third must be exact, and the fourth describes records that are lost with the data directory anyway. Release 0.3.0 ignores them all.

## Cost

One linearizable read per start. A restarted member with an unreachable standby can wait for two polls of 1 s instead of one. A standby node syncs a small file twice for each system write, and searches each unsigned frame for one byte.
