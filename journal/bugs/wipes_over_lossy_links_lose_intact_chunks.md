# Wipes over lossy links lost intact chunks

Case: `wipes_over_lossy_links_lose_intact_chunks`. Found by a model tester.

**How it showed.** Three nodes with one lost chunk were wiped in turn, over links that reset connections. Up to four more chunks were then on no node.

Its cause, fix and tests are those of [a skip after a read error](transient_read_error_makes_replacement_skip_chunks.md).
