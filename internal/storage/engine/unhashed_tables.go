package engine

import (
	"bytes"
	"context"
	"fmt"
	"math"

	"golang.org/x/sync/errgroup"
)

// tableSample is what verifyUnhashedTables reads from one table.
type tableSample struct {
	// bounds is unbounded after a failed read.
	bounds      KeyRange
	sequence    uint64
	hasSequence bool
}

// verifyUnhashedTables compares the open tables with a layout that has no tablesHash: one of release 0.2.0-dev, or of Pebble.
// Each file must cover its spans and fit the size of its run, and the sequence numbers must follow invariant 1.
func (e *Engine) verifyUnhashedTables(listed *layout) error {
	if listed.tablesHash != 0 {
		return nil
	}
	samples := e.sampleTables(listed.listTables())
	for _, spans := range listed.listRuns() {
		for _, part := range spans {
			if !samples[part.table].bounds.containsRange(part.KeyRange) {
				return fmt.Errorf("%w: table %s does not cover the key range that the manifest lists for it", ErrDamaged, part.table.path)
			}
		}
	}
	for _, level := range listed.tiers {
		// Whole files are compared only within a tier, since a file keeps the rows that a compaction has consumed.
		maxSequence := uint64(math.MaxUint64)
		for _, current := range append([]run{level.incoming}, level.runs...) {
			// Pebble's runs have no size.
			if rowBytes := current.spans.sumSizes().rowBytes; current.size.rowBytes > 0 && rowBytes > current.size.rowBytes {
				return fmt.Errorf("%w: the run of table %s has %d bytes of rows, expected at most %d", ErrDamaged, current.spans[0].table.path, rowBytes, current.size.rowBytes)
			}
			for _, part := range current.spans {
				if sample := samples[part.table]; sample.hasSequence {
					if sample.sequence > maxSequence {
						return fmt.Errorf("%w: table %s has sequence number %d, expected at most %d", ErrDamaged, part.table.path, sample.sequence, maxSequence)
					}
					maxSequence = sample.sequence
				}
			}
		}
	}
	return e.verifySequenceAcrossTiers(listed, samples)
}

// verifySequenceAcrossTiers checks invariant 1 for Options.SequenceKey. It skips a span without that key, whose file may keep a row that a compaction has consumed.
func (e *Engine) verifySequenceAcrossTiers(listed *layout, samples map[*table]*tableSample) error {
	key, maxSequence := e.options.SequenceKey, uint64(math.MaxUint64)
	for _, spans := range listed.listRuns() {
		if spans = spans.skipBefore(key); len(spans) == 0 || bytes.Compare(key, spans[0].Start) < 0 {
			continue
		}
		if sample := samples[spans[0].table]; sample.hasSequence {
			if maxSequence < sample.sequence {
				return fmt.Errorf("%w: table %s has sequence number %d, but a newer run has %d", ErrDamaged, spans[0].table.path, sample.sequence, maxSequence)
			}
			maxSequence = sample.sequence
		}
	}
	return nil
}

func (e *Engine) sampleTables(tables []*table) map[*table]*tableSample {
	samples := make(map[*table]*tableSample, len(tables))
	var workers errgroup.Group
	workers.SetLimit(openWorkerCount)
	for _, next := range tables {
		sample := new(tableSample)
		if samples[next] = sample; e.options.Deterministic {
			*sample = e.sampleTable(next)
		} else {
			workers.Go(func() error { *sample = e.sampleTable(next); return nil })
		}
	}
	_ = workers.Wait() // No worker returns an error.
	return samples
}

// sampleTable ignores read errors, which may be transient. A later read of the same block reports a persistent one.
func (e *Engine) sampleTable(sampled *table) (sample tableSample) {
	if bounds, err := sampled.readBounds(); err == nil {
		sample.bounds = bounds
	}
	if e.options.DecodeSequence != nil {
		if value, _, err := sampled.seekRow(context.Background(), e.options.SequenceKey, nil); err == nil && value != nil {
			sample.sequence, sample.hasSequence = e.options.DecodeSequence(value)
		}
	}
	return sample
}
