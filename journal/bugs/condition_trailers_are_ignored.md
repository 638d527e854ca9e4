# Conditions in trailers were ignored

Case: `condition_trailers_are_ignored`. Found by a model tester.

**How it showed.** A stream with the trailer `If-Match`, and a PUT with the trailer `If-Unmodified-Since`, executed.

**Cause.** Only single transactions checked their trailers, and only for four names.

**Fix.** Every request is checked for announced trailers before its body, and every body that is read whole for actual ones. Any name that starts with `If-` or `Ledger-` is refused. A stream cannot refuse an unannounced trailer, because its lines execute before that arrives.

**Test.** `httpapi/TestUnclearOrIgnoredRequestPartIsRefused`, with the mutation `outcomes/announced-trailer-is-ignored`.

**Cost.** None.
