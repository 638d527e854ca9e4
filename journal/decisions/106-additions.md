# Additions

**Problem.** 1,000 terminals that update one counter by conditional writes committed 160 to 310 times a second in release 0.1.0.

**Decision.** The leader evaluates an addition as an implicit last condition, and records a put. The prefetch computes the result on the
committed state, and the loop computes it again if the speculative layer has the key. Only the chosen options below were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where a retry finds its sums | The entry node reads the committed record. The first attempt gets them in the leader's reply | The request table: its rows have 32 fixed bytes, a transaction can have 1,000 sums, and a restore rebuilds it from records anyway |
| How a refusal is stored | Its cause is in the high bits of the condition index, so no stored format changes | A new field in batches and request pages |
| Rights | `read` and `write` | `write` alone, without sums or bounds: the overflow refusal is still a comparison with any chosen number, so about 64 additions disclose the value |
| Integer syntax | The shortest form only | Leading zeros: a record's replaced hash would no longer prove the delta |

Two cases were not obvious. A pinned write of an evicted batch had lost its value, so a slow addition would have been refused as no integer; it now keeps
values of up to 20 bytes. A restore derives fingerprints from records, so the retry of an addition would have been a conflict; the entry node now
compares it with the record.

**Measured** on a shared host, with 20 reserved cores and without TLS, in this order:
`ledgerkv bench --local --workload W --terminals 1000 --rate 0 --warmup 2s --duration 8s`. Every check passed.

| W | Commits per second | p99, ms | Node CPU per commit, µs |
|---|---|---|---|
| `counter` | 86,771 | 22.5 | 112 |
| `hot-key` | 90,925 | 21.4 | 110 |
| `counter` | 104,647 | 18.1 | 100 |

One of the two runs reached the target of 100,000. The unconditional put lies between them, so the limit is the common request path.
