package config

import "hubbard.example/ledgerkv/internal/base/host"

const (
	// replicaBytes covers the memtables, the log's cache and the speculative state under the heaviest writes.
	replicaBytes = 384 << 20
	// minMemoryBudgetBytes also has room for the largest request and response.
	minMemoryBudgetBytes = 768 << 20
	// programBytes is resident outside the Go heap: the program's code, the stacks of its threads, and the free memory of C.
	programBytes = 128 << 20
)

// GetCacheBytes returns the part of the memory budget that caches the store's blocks and
// filters: a sixteenth of the default budget, and all but a sixteenth of the rest.
func (c *Config) GetCacheBytes() int64 {
	const shareDivisor = 16
	extraBytes := max(c.MemoryBudgetBytes-defaultMemoryBudgetBytes, 0)
	return (c.MemoryBudgetBytes-extraBytes)/shareDivisor + extraBytes - extraBytes/shareDivisor
}

// GetClientBytes returns the part of the memory budget that connections and requests may use.
func (c *Config) GetClientBytes() int64 {
	return c.MemoryBudgetBytes - c.GetCacheBytes() - replicaBytes
}

// GetAllocatableBytes returns the part of the memory budget that the program itself leaves.
func (c *Config) GetAllocatableBytes() int64 {
	return c.MemoryBudgetBytes - programBytes
}

// NewCacheReserver returns the function through which the store asks for more than GetCacheBytes, or nil if the budget is set.
func (c *Config) NewCacheReserver() func(neededBytes int64) (cacheBytes int64) {
	if c.IsMemoryBudgetSet {
		return nil
	}
	return host.NewCacheAllowance(c.MemoryBudgetBytes, c.GetCacheBytes()).ReserveBytes
}
