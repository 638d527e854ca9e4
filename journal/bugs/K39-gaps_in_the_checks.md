# Gaps in the checks (K39), and a flaky test (K38)

A model found the gaps by reading the tests of commit 1ef112a.

**The process tests ran another build than users get.** They built the server with cgo and ran it as root, which hid `hung_archive_stops_unprivileged_nodes`.
They now build it and both earlier releases without cgo, and `.ci/run` drops root's capabilities for them. Changing the user instead would have needed
a second module cache and build cache. The first attempt dropped every capability, and five tests of full disks were skipped: root needs `CAP_SETFCAP` to map
its ID into a user namespace, and other users do not. No test failed in the new setup.

**The simulator accepted `request_expired` for a dated ID of any age.** The checker now requires that some node's clock has passed the ID's date by the lifetime.
The mutation `expiry/recent-client-forgotten` survives the old checker, and the new one kills it. 1,000 seeds of `TestRandomExpiry` pass.

**No single clock jumped far.** The scripted tests in `simulation/clock_test.go` move one by six years. The random schedules are unchanged, so that their seeds keep their meaning.

**`TestUnknownAndUnsentRequestsCountAndAreResolved` failed once.** It assumed that every terminal sends three requests within 2.4 s. A SIGSTOP of 3 s just after its start
gave the same failed assertion, with 5 unknown requests instead of 8. A first correction repeated the run with drain timeouts of up to a minute, which was less strict.
The test now runs once under `testing/synctest`, over in-memory connections, with the timing, seed and assertions of commit 1ef112a. Virtual time advances only while every goroutine waits, so the machine's speed does not matter.

**Cost.** None in the product.
