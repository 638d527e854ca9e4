package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	batchWriteCount = 200
	// retainedSnapshotCount is the least that the product retains.
	retainedSnapshotCount = 8
	maxL0Sublevels        = 64
)

// strategy is one way to store an interval and to take its snapshot.
type strategy struct {
	name            string
	writeInterval   func(state *database, interval int, writes []keyWrite) error
	separatesValues bool
}

var strategies = []strategy{
	{name: "sort and ingest (the product)", writeInterval: ingestDelta},
	{name: "sort and ingest, value separation", writeInterval: ingestDelta, separatesValues: true},
	{name: "checkpoint", writeInterval: writeCheckpoint},
	{name: "checkpoint, value separation", writeInterval: writeCheckpoint, separatesValues: true},
}

type database struct {
	*pebble.DB
	options   *pebble.Options
	directory string
}

// errorLogger omits Pebble's informational messages.
type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

// openDatabase uses the product's level sizes for every strategy.
func openDatabase(candidate strategy, directory string) (*database, error) {
	options := &pebble.Options{
		FormatMajorVersion:         pebble.FormatValueSeparation,
		DisableWAL:                 true,
		Logger:                     errorLogger{pebble.DefaultLogger},
		MemTableSize:               128 << 20,
		CacheSize:                  512 << 20,
		L0CompactionThreshold:      48,
		L0StopWritesThreshold:      1 << 30,
		LBaseMaxBytes:              512 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		TargetFileSizes:            [...]int64{16 << 20, 16 << 20, 32 << 20, 64 << 20, 64 << 20, 64 << 20, 64 << 20},
	}
	options.Levels[0] = pebble.LevelOptions{
		FilterPolicy: bloom.FilterPolicy(14),
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: candidate.separatesValues, MinimumSize: 64, MaxBlobReferenceDepth: 100, RewriteMinimumAge: time.Minute, TargetGarbageRatio: 0.3,
		}
	}
	options.EnsureDefaults()
	opened, err := pebble.Open(filepath.Join(directory, "database"), options)
	return &database{DB: opened, options: options, directory: directory}, err
}

func (d *database) waitForCompactions() {
	for d.Metrics().Levels[0].Sublevels >= maxL0Sublevels {
		time.Sleep(10 * time.Millisecond)
	}
}

func (d *database) getSnapshotPath(interval int) string {
	return filepath.Join(d.directory, fmt.Sprint("snapshot", interval))
}

func (d *database) removeExpiredSnapshot(interval int) error {
	return os.RemoveAll(d.getSnapshotPath(interval - retainedSnapshotCount))
}

// writeCheckpoint commits Pebble batches, flushes them and hard-links every file.
func writeCheckpoint(state *database, interval int, writes []keyWrite) error {
	for group := range slices.Chunk(writes, batchWriteCount) {
		batch := state.NewBatch()
		var err error
		for _, write := range group {
			err = cmp.Or(err, batch.Set([]byte(write.key), write.value, nil))
		}
		if err := cmp.Or(err, batch.Commit(pebble.NoSync), batch.Close()); err != nil {
			return err
		}
	}
	if err := state.Flush(); err != nil {
		return err
	}
	if err := state.Checkpoint(state.getSnapshotPath(interval)); err != nil {
		return err
	}
	return state.removeExpiredSnapshot(interval)
}

// ingestDelta sorts the interval into one sstable, retains it and ingests a link to it.
func ingestDelta(state *database, interval int, writes []keyWrite) error {
	values := make(map[string][]byte, len(writes))
	for _, write := range writes {
		values[write.key] = write.value
	}
	deltaPath, linkPath := state.getSnapshotPath(interval), filepath.Join(state.directory, "ingest")
	file, err := vfs.Default.Create(deltaPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), state.options.MakeWriterOptions(0, state.TableFormat()))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		err = cmp.Or(err, writer.Set([]byte(key), values[key]))
	}
	if err := cmp.Or(err, writer.Close()); err != nil {
		return err
	}
	if err := os.Link(deltaPath, linkPath); err != nil {
		return err
	}
	if err := state.Ingest(context.Background(), []string{linkPath}); err != nil {
		return err
	}
	return state.removeExpiredSnapshot(interval)
}
