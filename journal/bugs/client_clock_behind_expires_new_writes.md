# A client whose clock was 30 days behind got request_expired for new writes (K20)

Case: `client_clock_behind_expires_new_writes`. Found by a model tester.

**How it showed.** Every `put` failed, although it had never been sent.

**Cause.** Both clients dated their IDs by the local clock, and the cluster had forgotten that date.

**Fix.** A client adds the lead of a response's `Date` header to its clock. Before it dates a write or a stream's batch, it sends `GET /healthz` if it has no such measurement, or if the local clock has moved by a day since, in either direction.

**Rejected.** Sending the write again under a new ID after `request_expired` needs no probe. But the entry node or a proxy can submit even a single attempt twice, so that answer never proves that the write did not execute.

**Test.** `tests/TestConformanceOfAClockThatIsBehind` for both clients, and `client/TestStreamTakesTheClusterDateAfterAStepOfTheLocalClock` with the mutation `outcomes/stream-keeps-local-date`.

**Cost.** One more round trip for a client whose first request is a write, and one a day. A proxy that removes `Date`, or replaces it from a clock that is behind too, leaves the local date. `TestConformanceOfDiscoveryWithARemovedNode` counts the probe, and `TestConformanceOfOutcomesAfterATimeout` now lets it succeed before the write fails.
