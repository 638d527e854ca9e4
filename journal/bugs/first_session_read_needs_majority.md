# The first session read of a Java or TypeScript client needed a majority

Case: `first_session_read_needs_majority`. Found by a model tester on release 0.3.0.

**How it showed:** With two of three nodes killed, a new client's session read timed out.

**Cause:** Without a token, both clients omitted `consistency=session`.

**Fix:** The token starts at `1.1`, as in Go and Python.

**Test:** `TestConformanceOfTheSessionToken`.

**Cost:** That first read is no longer linearizable, which no document promised.
