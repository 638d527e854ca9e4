package engine

import "github.com/cockroachdb/pebble/v2/vfs"

// CreateCompactedTable starts a table like the output of a compaction step, for a benchmark that builds a large store offline.
func CreateCompactedTable(fs vfs.FS, path string, isBottom bool) (TableWriter, error) {
	extraBitsPerKey := upperExtraBitsPerKey
	if isBottom {
		extraBitsPerKey = 0
	}
	return createPagedTable(fs, path, &pagedWriter{id: deriveTableID(fs.PathBase(path))}, extraBitsPerKey)
}
