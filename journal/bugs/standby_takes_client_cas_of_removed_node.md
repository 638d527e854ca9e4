# A planned switch locked out terminals whose CA was added after a member's removal

Case: `standby_takes_client_cas_of_removed_node`. Found by a model tester on release 0.3.0.

**Class:** stall

**Observed:** A CA is added to every current member. After `standby init` and a switch, its terminals got 401.

**Cause:** The client CAs were the intersection over all node directories, those of removed nodes too.

**Fix:** `standby init` uses the cluster's current members. `restore` and `recover` skip each node that the directory shows as removed.

**Test:** `provision/TestRemovedNodeSuppliesNoSetting`, and the mutation `promotion/removed-node-supplies-client-authorities`.

**Cost and limits:** None.
