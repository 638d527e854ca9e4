# 473. A probe before a large write in Java and TypeScript

A timer cannot tell a paused node from a slow uplink. Early hedges fail a write on the second, and late ones fail it beside two of the first. The rejected options were judged by reading, and not built.

| Option | Result |
|---|---|
| Wait 1 s per 20 kB, as release 0.3.0 does | Two paused nodes fail a write of 150 kB |
| Hedge after a third of the attempt timeout ([425](425-progress-of-attempts.md)) | A first write of 70 kB at 20 kB/s fails |
| Race two probes beside the write | They queue behind its body on a full uplink |
| Probe `/healthz` first | A node without a majority answers it, and then holds the write |
| **Wait 1 s per 20 kB until the link is measured, and probe `/readyz` first if that exceeds a third of the attempt timeout** | Chosen. The write of 70 kB commits in 3.7 s, and the write beside two paused nodes commits too |

The probe is hedged like any small request, and the write starts at the node that answered. If no node is ready, the probe's second round uses the path of writes, which every node answers.

It costs one round trip for a first write above 33 kB, and for a later one whose transfer is expected to need over 0.8 s.
A node that pauses after the probe costs such a write up to one attempt timeout.
A link that becomes slow after a fast measurement can still fail one large write, whose timeout then marks the link as slow.
