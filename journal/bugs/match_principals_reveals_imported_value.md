# The search across principals disclosed an imported value

Case: `match_principals_reveals_imported_value`, which is also the test. Found by a model tester.

**How it showed.** A principal with only `write:tenant/` found a three-digit value that the admin had imported, in 1,000 requests. It was a regression of ae152bb.

**Cause.** An import's client ID is a hash of its rows, and `Ledger-Match-Principals` told a writer whether another principal had used any ID.

**Fix.** The node searches only IDs of an outbox's form, which are random.

**Cost.** An outbox whose clock is within 4 s of 1970 gets no search. A program that puts data into IDs of that form still exposes them to guesses.

The copy of the script sends `retained` and requires that every probe commits. The original sends `any`, which now gets 400, so it could not fail.
