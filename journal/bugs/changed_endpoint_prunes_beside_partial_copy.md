# A node pruned beside a partial copy of its archive on another server

Case: `changed_endpoint_prunes_beside_partial_copy`. A model tester found the lead by reading, and a model developer reproduced it.

**How it showed.** A bucket of more than 1,800 chunks was copied to another S3 server, apart from one chunk. With only the endpoint changed, the node pruned 4 chunks before it raised the alarm. It had read each of them from the new server, so no record was lost.

**Cause.** The node's `archive.json` applied to any server with the same bucket and prefix. It said that the location was whole, so the first inspection, which lists 900 chunks, permitted pruning.

**Fix.** A node whose endpoint differs from the recorded one lists the whole location before it prunes. It keeps the rest of its progress, including the alarms about damage, because two URLs can name one server.

**Test.** `archive/TestChangedEndpointRequiresANewListing`, and the case. Mutation: `changed-endpoint-keeps-the-listing`.

**Cost.** Pruning waits for one listing after a change of the endpoint, and after an upgrade from a release that did not record it.
