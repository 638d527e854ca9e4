package migrate

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/internal/storage/engine"
)

// sampleWorkerCount fills a disk's queue while the tables of a large store are sampled.
const sampleWorkerCount = 32

// tableSample has an unbounded range and no sequence number after a failed read.
type tableSample struct {
	engine.TableSample
	path        string
	sequence    uint64
	hasSequence bool
}

// tableSamples maps each table's number to its sample.
type tableSamples map[uint64]*tableSample

// VerifyInventory implements engine.Migrator. Each file must cover its spans and fit the size of its run,
// and a newer run must not have a lower sequence number than an older one.
func (m Migrator) VerifyInventory(fs vfs.FS, directory string, inventory engine.Inventory) error {
	runs := append(slices.Concat(inventory.Tiers[:]...), inventory.Bottom)
	samples := m.sampleTables(fs, directory, runs)
	for _, run := range runs {
		if err := samples.verifyRun(run); err != nil {
			return err
		}
	}
	// A file keeps the rows that a compaction has consumed, so whole files are comparable only within a tier.
	for _, tier := range inventory.Tiers {
		if err := samples.verifyOrder(tier, func(engine.KeyRange) bool { return true }); err != nil {
			return err
		}
	}
	return samples.verifyOrder(runs, func(keys engine.KeyRange) bool {
		return bytes.Compare(keys.Start, m.SequenceKey) <= 0 && bytes.Compare(m.SequenceKey, keys.End) < 0
	})
}

// sampleTables ignores read errors, which may be transient. A later read of the same block reports a persistent one.
func (m Migrator) sampleTables(fs vfs.FS, directory string, runs []engine.InventoryRun) tableSamples {
	samples := tableSamples{}
	var workers errgroup.Group
	workers.SetLimit(sampleWorkerCount)
	for _, run := range runs {
		for _, span := range run.Spans {
			if samples[span.TableNumber] != nil {
				continue
			}
			sample := &tableSample{path: fs.PathJoin(directory, engine.FormatTableName(span.TableNumber))}
			readSample := func() error {
				if sample.TableSample, _ = engine.SampleTable(fs, sample.path, m.SequenceKey); sample.Value != nil {
					sample.sequence, sample.hasSequence = m.DecodeSequence(sample.Value)
				}
				return nil
			}
			if samples[span.TableNumber] = sample; m.Deterministic {
				_ = readSample()
			} else {
				workers.Go(readSample)
			}
		}
	}
	_ = workers.Wait() // No worker returns an error.
	return samples
}

func (s tableSamples) verifyRun(run engine.InventoryRun) error {
	var rowBytes int64
	for index, span := range run.Spans {
		sample := s[span.TableNumber]
		if bounds := sample.Bounds; bytes.Compare(span.Start, bounds.Start) < 0 || len(bounds.End) > 0 && bytes.Compare(bounds.End, span.End) < 0 {
			return fmt.Errorf("%w: table %s does not cover the key range that the manifest lists for it", engine.ErrDamaged, sample.path)
		}
		if index == 0 || span.TableNumber != run.Spans[index-1].TableNumber {
			rowBytes += sample.RowBytes
		}
		if run.RowBytes > 0 && rowBytes > run.RowBytes {
			return fmt.Errorf("%w: the run of table %s has %d bytes of rows, expected at most %d", engine.ErrDamaged, sample.path, rowBytes, run.RowBytes)
		}
	}
	return nil
}

// verifyOrder compares the sequence numbers of the spans that isCompared selects. runs is ordered newest first.
func (s tableSamples) verifyOrder(runs []engine.InventoryRun, isCompared func(engine.KeyRange) bool) error {
	maxSequence := uint64(math.MaxUint64)
	for _, run := range runs {
		for _, span := range run.Spans {
			if sample := s[span.TableNumber]; sample.hasSequence && isCompared(span.KeyRange) {
				if sample.sequence > maxSequence {
					return fmt.Errorf("%w: table %s has sequence number %d, but a newer run has %d", engine.ErrDamaged, sample.path, sample.sequence, maxSequence)
				}
				maxSequence = sample.sequence
			}
		}
	}
	return nil
}
