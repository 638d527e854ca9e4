# One 503 moved a Go client to a cut-off proxy, and it did not return

Case `short_outage_moves_client_to_cut_off_proxy`. Found by a model tester. It was a regression of cd089d26.

**How it showed.** After a pause of 1.5 s at the healthy site, `txn` timed out with 2 of 8 transactions.

**Cause.** That commit made a 503 change the address, while a closed connection did not.

**Fix, test and cost.** Those of [name_keeps_leading_to_cut_off_proxy](name_keeps_leading_to_cut_off_proxy.md).
