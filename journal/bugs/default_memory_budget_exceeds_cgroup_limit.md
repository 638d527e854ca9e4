# With the default memory budget, a node in a container of 1 GiB is killed (open)

Case: `default_memory_budget_exceeds_cgroup_limit`. Found by a model tester on release 0.3.0, whose line numbers this report uses.

**Class:** crash

**Trigger:** plain use. A node with the configuration from `init` runs in a memory cgroup of 1 GiB. 48 clients put documents of 200 kB and read pages of them.

**Promise:** OPS-1 (docs/reference/configuration.md#configtoml): `"auto"` takes at most three quarters of the machine or the cgroup. The same page says that it starts at 2 GiB, and not what happens below that.

**Observed:** the node starts without a warning, and the kernel kills it after 2 to 33 s, in 5 of 5 runs. With `memory_budget = "768 MiB"` in the same cgroup, it served the same load in every run, at a peak of 570 MiB in the one that was measured. With 16 clients the default peaked at 838 MiB. A cgroup of 2 GiB survived one run of a heavier load.

**Cause:** internal/server/config/document.go:99 always starts at 2 GiB. The cgroup's limit is read only to bound growth (internal/base/host/cache_allowance.go:53), so the heap limit and admission assume twice the container's memory.

**Elsewhere:** an explicit `memory_budget` above the limit, and a small virtual machine; not run. docs/operations/cluster.md#sizing lists 21 to 570 MiB per node, which invites such limits.

**Fix hint:** start `"auto"` at the lesser of 2 GiB and three quarters of the limit. Warn or refuse if the limit is below the budget or the minimum.
