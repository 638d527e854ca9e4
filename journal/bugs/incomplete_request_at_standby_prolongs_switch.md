# One incomplete request at a standby prolonged a planned switch by 5 s

Case: `incomplete_request_at_standby_prolongs_switch`. Found by a model tester on release 0.3.0.

**How it showed.** Writes paused for 5.5 s instead of 0.5 s.

**Cause.** The promoted node waited for the whole drain timeout, and then did not close the remaining connections.

**Fix.** After a promotion, the node drains for 250 ms. Every drain closes what remains at its timeout.

**Test.** The case, which now pauses for 0.8 s, and `clientport/TestShutdownClosesIncompleteRequestsAtItsTimeout` with its mutation.

**Cost.** A download from the standby is cut after 250 ms. So is the response to the promotion's last step on a node that stalls for that long.
