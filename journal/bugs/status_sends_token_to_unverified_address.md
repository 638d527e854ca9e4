# status sent the token to an unverified address

Case: `status_sends_token_to_unverified_address`. Found by a model tester.

**How it showed.** Another service of the same CA, at a member's address, received the monitor's token.

**Cause.** `GetNodeStatus` required a node's certificate only if `discovered.json` existed.

**Fix.** Every address outside `Options.Endpoints` must present a node certificate of the client's ledger, which comes from the options or from the status of a configured endpoint. Over plain HTTP such an address gets no token. `NewHTTPClient` applies the certificate check if the options name the ledger.

**Test.** `client/TestStatusSendsNoTokenToAnotherService`.

**Cost.** A program that calls `GetNodeStatus` on a proxy must list it in `Endpoints`.
