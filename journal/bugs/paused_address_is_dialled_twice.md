# A Go client could return to the paused address of a name

It was a lead of a model tester, and had no script. It remained after the [first fix](name_keeps_leading_to_paused_address.md).

**How it showed.** In a test with four addresses, the dial after a timeout reached the same paused address.

**Cause.** A timeout advanced the start of the list by one, whichever address had been reached. The timeout of an idle connection from before that rotation advanced it again.

**Fix.** A dial starts after the address that failed, and a connection rotates only if no rotation has followed its dial. The Python client already kept the address with the connection.

**Test.** `client/TestPausedAddressIsNotDialledTwice`.

**Cost.** None. A new process still starts at the resolver's first address, and leaves it after one attempt timeout.
