package engine

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// newPebbleOptions returns the tuning; journal/13 and journal/30 have the measurements.
func newPebbleOptions(isDeterministic bool) *pebble.Options {
	options := &pebble.Options{
		FormatMajorVersion: databaseFormat,
		DisableWAL:         true,
		MemTableSize:       16 << 10, // never written
		CacheSize:          1 << 20,  // Only compactions read through Pebble.
		BytesPerSync:       writebackBytes,
		// Each delta spans all keyspaces and so adds one sublevel. Pebble compacts
		// at half of this threshold, and rewrites all of Lbase each time.
		L0CompactionThreshold:      48,
		L0StopWritesThreshold:      1 << 30, // applies to the memtable only; see GetIngestDelay
		LBaseMaxBytes:              128 << 20,
		MaxManifestFileSize:        1 << 20, // each base holds a copy
		MaxOpenFiles:               256,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		TargetFileSizes:            [...]int64{16 << 20, 16 << 20, 32 << 20, 64 << 20, 64 << 20, 64 << 20, 64 << 20},
	}
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.LevelMultiplier = 5
	bottomLevel := len(options.Levels) - 1
	options.Levels[0] = pebble.LevelOptions{
		BlockSize:    4 << 10,
		FilterPolicy: filterPolicy{},
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	options.Levels[bottomLevel] = pebble.LevelOptions{
		Compression: func() *sstable.CompressionProfile { return sstable.SnappyCompression },
	}
	if isDeterministic {
		options.DisableAutomaticCompactions, options.DisableTableStats = true, true
		options.Experimental.FileCacheShards = 1
	}
	return options
}

// tableOptions are for reading and writing tables outside Pebble.
var tableOptions = func() *pebble.Options {
	options := newPebbleOptions(false)
	options.FS = vfs.NewMem() // keeps EnsureDefaults from starting a disk monitor
	options.EnsureDefaults()
	return options
}()
