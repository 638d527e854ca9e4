# Leaving a slow member

**Problem.** A standby waited 10 s for a paused member, and stayed with a slow one for good.

| Option | Result |
|---|---|
| A fixed timeout without a byte | Not built. A member that reads a pruned page from the archive is silent for up to 4 s, so no page might ever arrive; and a trickle passes |
| Hedge each page to a second member | Not built. It doubles the traffic on a slow link, where it fires most |
| 2 s for each page, doubled after all endpoints have exceeded it | Kept. The lag with a paused member fell from 10.2 s to 2.2 s |
| Move on after each round that has waited 1 s | Kept, for one turn of the endpoints and then for one such round in 32, so that a far site does not keep meeting a member that is down |
