package store

import (
	"bytes"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/liverows"
	"hubbard.example/ledgerkv/internal/storage/statehash"
	"hubbard.example/ledgerkv/ledger"
)

// A resumable pass hashes a few consecutive parts at a time, and adds them in order. Its cursor is
// therefore that of a sequential pass, and a restart repeats only the parts that were in progress.
const (
	// partSteps times Shape.StepBytes, or 64 MiB, is large beside the seek in every run with which a part starts.
	partSteps = 4
	// minKeyBytes is the least size that a key counts for, because well compressed rows take no less time to hash.
	minKeyBytes = 160
)

// hashRemainingRowsInParallel is hashRemainingRows with a throttle that is safe for concurrent use.
// recordPartCursor follows each part, and recordRowCursor the rows that are hashed in sequence. Their calls do not overlap.
func (p *digestPass) hashRemainingRowsInParallel(throttle pacing.Throttle, recordPartCursor, recordRowCursor func(DigestCursor)) (ledger.StateStatement, error) {
	partBytes := uint64(partSteps * p.reader.options.Shape.StepBytes)
	// The boundaries of thousands of parts take long to find, so they are found for one region at a time.
	regionEnds, err := p.reader.view.PartitionKeyspace(liverows.Keyspace, engine.PartitionCount*partBytes, p.reader.recordProgress)
	regionEnds = append(regionEnds, (keyspaceLive + 1).encodeKey(nil))
	minRegionBytes := p.reader.point.KeyCount * minKeyBytes / uint64(len(regionEnds))
	region := engine.KeyRange{End: keyspaceLive.encodeKey(nil)}
	for index := 0; index < len(regionEnds) && err == nil; index++ {
		region = engine.KeyRange{Start: region.End, End: regionEnds[index]}
		var boundaries [][]byte
		if boundaries, err = p.findRemainingBoundaries(region, minRegionBytes, partBytes); err == nil {
			err = p.hashParts(boundaries, throttle, recordPartCursor, recordRowCursor)
		}
	}
	if err != nil {
		return ledger.StateStatement{}, fmt.Errorf("verify state at %s: %w", p.reader.point.LastID, err)
	}
	return p.hashRemainingRows(throttle, recordRowCursor)
}

// findRemainingBoundaries divides region into parts of about partBytes, and omits the boundaries that the pass has reached.
func (p *digestPass) findRemainingBoundaries(region engine.KeyRange, minRegionBytes, partBytes uint64) ([][]byte, error) {
	var reachedKey, endKey []byte
	if last := p.hasher.GetLastRow(); last.Kind == statehash.KindKey {
		reachedKey = keyspaceLive.encodeKey(last.Key)
	}
	if bytes.Compare(region.End, reachedKey) <= 0 {
		return nil, nil
	}
	if keyspace(region.End[0]) == keyspaceLive {
		endKey = region.End[1:]
	}
	regionBytes, err := p.reader.view.EstimateBytes(region)
	if err != nil {
		return nil, err
	}
	estimates := p.reader.view.SplitRange(region, int(max(regionBytes, minRegionBytes)/partBytes))
	return p.reader.findSegmentStarts(slices.DeleteFunc(estimates, func(key []byte) bool { return bytes.Compare(key, reachedKey) <= 0 }), endKey)
}

// hashParts continues the pass up to the last of boundaries.
func (p *digestPass) hashParts(boundaries [][]byte, throttle pacing.Throttle, recordPartCursor, recordRowCursor func(DigestCursor)) error {
	parts, sums := make([]statehash.Part, len(boundaries)), make([]Position, len(boundaries))
	for index, endKey := range boundaries {
		parts[index] = func(addRow func(statehash.Row) error) error {
			if index == 0 {
				return p.hashRowsBefore(endKey, throttle, recordRowCursor)
			}
			start := statehash.Row{Kind: statehash.KindKey, Key: boundaries[index-1]}
			return p.reader.visitPacedRows(start, endKey, &sums[index], throttle, func(row statehash.Row) error { return engine.MarkDamage(addRow(row)) })
		}
	}
	return p.hasher.AddParts(p.reader.options.RunTasks, func(index int) {
		p.sum.addSum(sums[index])
		recordPartCursor(p.encodeCursor())
	}, parts...)
}
