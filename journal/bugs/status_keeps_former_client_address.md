# fleet status kept a former client address

Case: `status_keeps_former_client_address`. Found by a model tester.

**How it showed.** A monitor that ran during an address change reported 3 of 4 nodes from then on. It was a regression of the fix that made `status` follow the members.

**Cause.** An address change does not raise the revision, and both clients only ever merged lists of one revision.

**Fix.** Such a list replaces the known one once every address in it has last sent the same tag. `status` asks every node, so its first run after the change drops the address.

**Test.** `tests/TestConformanceOfDiscoveryAfterAnAddressChange`, for both clients.

**Cost.** None. A client that has not heard from every member still keeps the address, and avoids it as it does any failed endpoint.
