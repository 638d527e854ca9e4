# The Java client leaks the connection of a response that nobody reads

It has no case. A model tester saw OkHttp log "A connection ... was leaked" six times under a load with short timeouts.

**Class:** resource leak

**Cause:** OkHttp 3.13 reports a failure, and does not close the response, if a call is canceled between its headers and its callback. The client also did not close the response of a watch's attempt that lost to a hedge. Both sockets were closed, but their entries stayed in the pool until a garbage collection.

**Fix:** An attempt closes the response in both situations.

**Test:** `TestJavaAttemptReleasesTheConnectionOfAnUnreadResponse` forces each order. All three leaked before the fix. The tester's load was not repeated.
