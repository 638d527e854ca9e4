# A catch-up installed a forgery that the node had detected

- **Found by:** a model tester, together with [the same fault in the local rebuild](detected_forgery_is_served_after_repair.md).
- **How it showed:** node 1 was down, and node 3 had copied a forged delta of node 2. Node 2 detected the forgery, caught up from node 3 with 0 B received, and answered with the forged transaction ID, also after node 1 had returned.
- **Cause:** a catch-up used the node's own delta without a majority's confirmation, and did not mark the store as unconfirmed.
- **Fix:** after a `MANIFEST` mismatch, a catch-up rejects every file that lacks a confirmation which a missing voter could give. In two runs, no node served until node 1 returned, and all three had the true ID 2 s later.
- **Rejected:** marking the store as unconfirmed, or downloading the delta. By reading, both nodes would then hold unconfirmed copies, and such a majority serves after 5 s.
- **Tests:** the case of this name, and `node/TestManifestMismatchForbidsUnconfirmedFiles` with the mutation `elections/manifest-mismatch-accepts-unconfirmed-file`.
- **Cost:** with one voter of three down, a node with such a mismatch that needs a peer's file waits for that voter, even if the peer is intact. No write commits meanwhile.
