# Refused stream lines exceed the memory budget (open)

Case: `stream_refusals_exceed_memory_budget`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. 220 streams on one node repeat conditional puts of existing 4,000-byte records that are padded with NUL, as in a repeated import.

**Promise:** OPS-1 (resident memory stays within `memory_budget`), docs/reference/configuration.md.

**Observed:** 2 of 2 runs failed, with peaks of 1,416 and 1,360 MiB under a budget of 768 MiB. The control, whose refusals show no values, had 322 MiB. With the default budget of 2 GiB, 600 streams that were read at once reached 2,133 and 2,954 MiB. Values of plain letters reached 1,935 MiB, with the collector at its limit.

**Cause:** internal/server/service/refusals.go:81 skips the reservation of the listed failures for a stream. Each group may list 1 MiB, which internal/server/httpapi/stream_execute.go:67 encodes into a growing buffer, at up to six bytes for each byte. That buffer is counted only afterwards, by `Resize`, which checks no limit. All admitted streams do this at the same time.

**Elsewhere:** a single request reserves only after it has built its list, and `firstItems` in refusal_prefixes.go is never counted. `pageMemoryFactor` is 3, although escapes need 6.

**Fix hint:** reserve before each failure is added, by its encoded size, and end the list with `failures_complete: false` if that fails.
