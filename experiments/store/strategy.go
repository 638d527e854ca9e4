package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
	{name: "delta and batches, value separation", writeInterval: writeDeltaAndBatches, separatesValues: true},
	{name: "checkpoint", writeInterval: writeCheckpoint},
	{name: "checkpoint, value separation", writeInterval: writeCheckpoint, separatesValues: true},
}

type database struct {
	*pebble.DB
	options   *pebble.Options
	directory string
	readCount atomic.Int64
}

// errorLogger omits Pebble's informational messages.
type errorLogger struct{ pebble.Logger }

func (errorLogger) Infof(string, ...any) {}

// openDatabase uses the product's level sizes for every strategy.
func openDatabase(candidate strategy, directory string, sizeDivisor int64) (*database, error) {
	state := &database{directory: directory}
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatValueSeparation,
		FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				state.readCount.Add(1)
			}
			return nil
		})),
		MaxOpenFiles:               16384,
		DisableWAL:                 true,
		Logger:                     errorLogger{pebble.DefaultLogger},
		MemTableSize:               128 << 20,
		CacheSize:                  max(512<<20/sizeDivisor, 64<<20),
		L0CompactionThreshold:      48,
		L0StopWritesThreshold:      1 << 30,
		LBaseMaxBytes:              512 << 20 / sizeDivisor,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		TargetFileSizes:            [...]int64{16 << 20, 16 << 20, 32 << 20, 64 << 20, 64 << 20, 64 << 20, 64 << 20},
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] /= sizeDivisor
	}
	options.Experimental.LevelMultiplier, options.Experimental.ReadSamplingMultiplier = 5, -1
	options.Levels[0] = pebble.LevelOptions{
		FilterPolicy: bloom.FilterPolicy(14),
		Compression:  func() *sstable.CompressionProfile { return sstable.NoCompression },
	}
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: candidate.separatesValues, MinimumSize: 64, MaxBlobReferenceDepth: 100, RewriteMinimumAge: time.Minute / time.Duration(sizeDivisor), TargetGarbageRatio: 0.3,
		}
	}
	options.EnsureDefaults()
	opened, err := pebble.Open(filepath.Join(directory, "database"), options)
	state.DB, state.options = opened, options
	return state, err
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

func flushBatches(state *database, writes []keyWrite) error {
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
	return state.Flush()
}

// writeCheckpoint commits Pebble batches, flushes them and hard-links every file.
func writeCheckpoint(state *database, interval int, writes []keyWrite) error {
	if err := flushBatches(state, writes); err != nil {
		return err
	}
	if err := state.Checkpoint(state.getSnapshotPath(interval)); err != nil {
		return err
	}
	return state.removeExpiredSnapshot(interval)
}

// writeDelta sorts the interval into one sstable.
func writeDelta(state *database, deltaPath string, writes []keyWrite) error {
	values := make(map[string][]byte, len(writes))
	for _, write := range writes {
		values[write.key] = write.value
	}
	file, err := vfs.Default.Create(deltaPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), state.options.MakeWriterOptions(0, state.TableFormat()))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		err = cmp.Or(err, writer.Set([]byte(key), values[key]))
	}
	return cmp.Or(err, writer.Close())
}

// writeDeltaAndBatches keeps a delta as the snapshot, and gives Pebble batches,
// whose values a flush separates. Its written bytes omit the delta.
func writeDeltaAndBatches(state *database, interval int, writes []keyWrite) error {
	return errors.Join(writeDelta(state, state.getSnapshotPath(interval), writes), flushBatches(state, writes), state.removeExpiredSnapshot(interval))
}

// ingestDelta retains a delta and ingests a link to it.
func ingestDelta(state *database, interval int, writes []keyWrite) error {
	deltaPath, linkPath := state.getSnapshotPath(interval), filepath.Join(state.directory, "ingest")
	if err := writeDelta(state, deltaPath, writes); err != nil {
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
