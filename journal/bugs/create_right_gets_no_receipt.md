# A principal with only `create` got no receipt for its own event

Case: `create_right_gets_no_receipt`. Found by a model tester on release 0.3.0.

**How it showed.** The receipt and `GET /v1/usage` got 403.

**Cause.** `access.AllRights` omits `create`, because a record must be valid at every cluster version, and two operations used it for "any right".

**Fix.** `access.AnyRight` is that requirement.

**Test.** `httpapi/TestEveryRouteForAnyRightAcceptsCreate`, mutation `guards/create-is-no-right`.

**Cost.** None.
