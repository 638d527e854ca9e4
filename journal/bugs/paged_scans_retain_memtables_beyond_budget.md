# Paged scans during an import exceeded the memory budget

The case is `tests/cases/20-memory/paged_scans_retain_memtables_beyond_budget.py`. A model tester found it on release 0.3.0.

**How it showed.** Four scans of 2,000 keys each, beside an import of 3 million other rows, took a node with a budget of 768 MiB to about 900 MiB. The import's rate fell to a third.

**Cause, fix, tests and cost** are those of [paged_scans_exceed_memory_budget](paged_scans_exceed_memory_budget.md): each snapshot retained up to four whole memtables, and now copies only the writes in its range.
