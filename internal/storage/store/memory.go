package store

// getBlockCacheBytes returns the part of Options.CacheBytes that caches blocks.
// Filters get the rest: they save more reads per byte, up to the size that
// covers 1.6 billion rows.
func getBlockCacheBytes(cacheBytes int64) int64 {
	const maxFilterBytes = 3 << 30
	return max(cacheBytes/4, cacheBytes-maxFilterBytes)
}

// GetOffHeapBytes returns the part of Options.CacheBytes that lies outside the Go heap.
func GetOffHeapBytes(cacheBytes int64) int64 {
	if isBlockCacheOnHeap {
		return 0
	}
	return getBlockCacheBytes(cacheBytes)
}

// CountDescriptors returns the most files that the tables keep open: one each for lookups
// and for Pebble. It never blocks, and returns 0 while the database is being replaced.
func (s *Store) CountDescriptors() (count int) {
	if !s.databaseMutex.TryRLock() {
		return 0
	}
	defer s.databaseMutex.RUnlock()
	if s.checkUsable() != nil {
		return 0
	}
	for _, run := range s.database.tables.current.Load().runs {
		count += 2 * len(run)
	}
	return count
}
