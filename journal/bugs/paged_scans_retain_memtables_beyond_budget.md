# Paged scans during an import exceed the memory budget (open)

Case: `paged_scans_retain_memtables_beyond_budget`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** other broken promise

**Trigger:** plain use. With `memory_budget = "768 MiB"`, an import of 3 million rows runs while four paged scans with `as_of` start one after another. Each scans only 2,000 other keys.

**Promise:** OPS-1, docs/reference/configuration.md; READ-12 (bounded scan resources).

**Observed:** 2 of 2 runs failed, with about 900 MiB. The control without scans peaked at 617 MiB. The import's rate fell to a third, with waits of up to 1.9 s. A budget of 2 GiB held, at 1,582 MiB.

**Cause:** internal/server/history/scanner.go:163 opens a store snapshot for up to four unfinished scans, and keeps it until 60 s after the last page. internal/storage/liverows/snapshot.go (`OpenSnapshot`) retains the active and all frozen memtables, with a full ordered index of each. Under bulk writes that is up to four memtables of over 64 MiB per scan. No share in internal/server/admission/limits.go or internal/server/config/memory.go counts them.

**Elsewhere:** the failures of a refusal use the same scanner. By code reading, a prefix with over 32 keys leaves an unfinished session that opens such a snapshot.

**Fix hint:** count the retained memtables, and drop a snapshot once they exceed a share. A page is the same without it.
