package deletionindex

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// A scan ends after the record that reaches either limit, which bounds its memory and what a restart repeats.
	maxScanEntries = 1 << 20
	maxScanBytes   = 256 << 20
	// The first scans of a process double from firstScanBytes, so that one that restarts often still completes some.
	firstScanBytes = 32 << 20
	scanUnitBytes  = 256 << 10
)

var errScanFull = errors.New("scan has reached its limit")

func (x *Index) waitForBytes(ctx context.Context, bytes int) error {
	if x.isRebuilding.Load() {
		return x.options.WaitForRebuildBytes(ctx, bytes)
	}
	return x.options.WaitForBytes(ctx, bytes)
}

// scanLedger stores the run of a prefix of versions.
func (x *Index) scanLedger(ctx context.Context, versions versionRange) (run, error) {
	if err := x.scanSlot.Acquire(ctx, 1); err != nil {
		return run{}, err
	}
	defer x.scanSlot.Release(1)
	x.scanLimitBytes = min(max(2*x.scanLimitBytes, firstScanBytes), maxScanBytes)
	var entries []entry
	var record ledger.Record
	readBytes, pacedBytes := 0, 0
	err := x.options.Replica.VisitBodies(ctx, versions.First, versions.Last, func(body []byte) (err error) {
		if err := record.DecodeBody(body); err != nil {
			return err
		}
		for index := range record.Writes {
			if write := &record.Writes[index]; write.IsIndexed() {
				entries = append(entries, entry{keyHash: hashKey(write.Key), version: record.ID.Version})
			}
		}
		if readBytes += len(body); readBytes >= x.scanLimitBytes || len(entries) >= maxScanEntries {
			return errScanFull
		}
		if readBytes-pacedBytes >= scanUnitBytes {
			err, pacedBytes = x.waitForBytes(ctx, readBytes-pacedBytes), readBytes
		}
		return err
	})
	if err != nil && !errors.Is(err, errScanFull) {
		return run{}, fmt.Errorf("index the deletes of versions %d to %d: %w", versions.First, versions.Last, err)
	}
	slices.SortFunc(entries, compareEntries)
	writer := newRunWriter(x.options.Locations[0], versionRange{First: versions.First, Last: record.ID.Version})
	for _, added := range slices.Compact(entries) {
		if err := writer.addEntry(ctx, added); err != nil {
			return run{}, err
		}
	}
	return writer.finishRun(ctx)
}

// mergeRuns stores the union of adjacent runs.
func (x *Index) mergeRuns(ctx context.Context, inputs []run) (run, error) {
	var cursors []*runCursor
	for _, input := range inputs {
		cursor := x.newCursor(input)
		if hasEntry, err := cursor.readEntry(ctx); err != nil {
			return run{}, err
		} else if hasEntry {
			cursors = append(cursors, cursor)
		}
	}
	writer := newRunWriter(x.options.Locations[0], joinRanges(inputs))
	for len(cursors) > 0 {
		lowest := slices.MinFunc(cursors, func(left, right *runCursor) int { return compareEntries(left.current, right.current) })
		if err := writer.addEntry(ctx, lowest.current); err != nil {
			return run{}, err
		}
		if hasEntry, err := lowest.readEntry(ctx); err != nil {
			return run{}, err
		} else if !hasEntry {
			cursors = slices.DeleteFunc(cursors, func(cursor *runCursor) bool { return cursor == lowest })
		}
	}
	return writer.finishRun(ctx)
}

// verifyRun reads all of a listed run, and makes it due for a rebuild if the first location's copy is damaged.
func (x *Index) verifyRun(ctx context.Context, listed run) (isDamaged bool, err error) {
	x.suspects.Delete(listed.versionRange)
	cursor := x.newCursor(listed)
	for hasEntry := true; hasEntry; {
		hasEntry, err = cursor.readEntry(ctx)
	}
	if _, isDamaged = x.suspects.Load(listed.versionRange); !isDamaged {
		return false, err
	}
	x.options.Logger.Warn("a run of the deletion index is damaged and will be rebuilt", "first_version", listed.First, "last_version", listed.Last, "error", err)
	return true, x.options.Locations[0].markIncomplete(ctx, listed.versionRange)
}

// rebuildRun stores a listed run that the first location lacks. It reuses the stored runs within
// that range, such as those of an interrupted call. The comparison of the result authenticates them.
func (x *Index) rebuildRun(ctx context.Context, expected run) error {
	reusable := map[versionRange]Location{}
	for _, location := range slices.Backward(x.options.Locations) {
		// The ledger substitutes for a location that cannot be listed.
		listing, _ := location.listRuns(ctx)
		for versions, isComplete := range listing {
			if isComplete && location.mayHoldRange(versions) && expected.First <= versions.First && versions.Last <= expected.Last {
				reusable[versions] = location
			}
		}
	}
	err := x.assembleRun(ctx, expected, reusable)
	if errors.Is(err, errDamaged) && len(reusable) > 0 {
		err = x.assembleRun(ctx, expected, nil)
	}
	return err
}

func (x *Index) assembleRun(ctx context.Context, expected run, reusable map[versionRange]Location) (err error) {
	var inputs []run
	var newest run
	for remaining := expected.versionRange; remaining.First <= remaining.Last; remaining.First = newest.Last + 1 {
		if newest, err = x.obtainPrefix(ctx, remaining, reusable); err != nil {
			return err
		}
		inputs = append(inputs, newest)
		// The merges on the way bound the number of inputs.
		firstMerged := len(inputs)
		if newest.Last == expected.Last && (len(inputs) > 1 || len(reusable) > 0) {
			firstMerged = 0
		} else if due := selectMerge(inputs); due != nil {
			firstMerged = slices.Index(inputs, due[0])
		}
		if firstMerged < len(inputs) {
			if newest, err = x.mergeRuns(ctx, inputs[firstMerged:]); err != nil {
				return err
			}
			inputs = append(inputs[:firstMerged], newest)
		}
	}
	if newest != expected {
		return errors.Join(x.options.Locations[0].markIncomplete(ctx, expected.versionRange),
			fmt.Errorf("%w: the rebuilt run of versions %d to %d has root %x, expected %x", errDamaged, expected.First, expected.Last, newest.Root.Hash, expected.Root.Hash))
	}
	return nil
}

// obtainPrefix returns the longest reusable run at the start of versions, or else scans up to the next one.
func (x *Index) obtainPrefix(ctx context.Context, versions versionRange, reusable map[versionRange]Location) (run, error) {
	var longest versionRange
	for candidate := range reusable {
		if candidate.First > versions.First {
			versions.Last = min(versions.Last, candidate.First-1)
		} else if candidate.First == versions.First && candidate.Last > longest.Last {
			longest = candidate
		}
	}
	if longest.Last == 0 {
		return x.scanLedger(ctx, versions)
	}
	return reusable[longest].readDescription(ctx, longest)
}
