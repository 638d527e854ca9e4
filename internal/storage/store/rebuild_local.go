package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/ledger"
)

// ReplayBounds describes what the caller of RebuildLocally can replay.
type ReplayBounds struct {
	// The log has the entries after LogStartIndex through LogEndIndex.
	LogStartIndex, LogEndIndex cluster.LogIndex
	// PrunedVersion is the last version that the local ledger lacks. No replay can start before it.
	PrunedVersion ledger.Version
}

// localSource is a base, or the empty store, and the intact deltas that continue it to end.
type localSource struct {
	basePath     string
	deltaIndexes []cluster.LogIndex
	end          Position
}

// RebuildLocally is Rebuild from the intact snapshot files of options.DataDirectory itself that reach furthest. Unless
// they reach a flush point from which the caller can replay the rest, the error wraps ErrDamaged and nothing changes.
func RebuildLocally(options Options, bounds ReplayBounds, throttle pacing.Throttle) (*Store, error) {
	return openLocked(options, func(options Options) error {
		directory := snapshot.NewDirectory(options.FS, options.getPath(datadir.SnapshotsDirectoryName))
		contents, err := directory.ListContents()
		if err != nil {
			return err
		}
		baseIndexes := append([]cluster.LogIndex{cluster.GenesisPosition.Index}, contents.Bases...)
		if newestIndex := slices.Max(slices.Concat(baseIndexes, contents.Deltas)); newestIndex > bounds.LogEndIndex {
			return fmt.Errorf("%w: the snapshot files reach log index %d, but the log ends at %d", ErrDamaged, newestIndex, bounds.LogEndIndex)
		}
		var sources []localSource
		for _, baseIndex := range baseIndexes {
			source, err := findLocalSource(options, directory, baseIndex, contents.Deltas, throttle)
			if err != nil && !errors.Is(err, ErrDamaged) {
				return err
			}
			if err == nil && source.end.Log.Index >= bounds.LogStartIndex && source.end.GetMaxPrunedVersion() >= bounds.PrunedVersion {
				sources = append(sources, source)
			}
		}
		// Among equal ends, an older base keeps more of the snapshot points.
		slices.SortStableFunc(sources, func(a, b localSource) int { return cmp.Compare(b.end.Log.Index, a.end.Log.Index) })
		for _, source := range sources {
			if source.basePath != "" {
				if _, err := VerifyBase(options, source.basePath, throttle); errors.Is(err, ErrDamaged) {
					continue
				} else if err != nil {
					return err
				}
			}
			return rebuildFiles(options, source.basePath, directory, source.deltaIndexes)
		}
		return fmt.Errorf("%w: no intact base and deltas reach both log index %d, where the log starts, and the pruned version %d", ErrDamaged, bounds.LogStartIndex, bounds.PrunedVersion)
	})
}

// findLocalSource verifies the deltas, but reads only the position of the base.
func findLocalSource(options Options, directory *snapshot.Directory, baseIndex cluster.LogIndex, deltaIndexes []cluster.LogIndex, throttle pacing.Throttle) (localSource, error) {
	source := localSource{end: newGenesisMetadata(options.Genesis).Position}
	if baseIndex != cluster.GenesisPosition.Index {
		source.basePath = directory.GetPath(snapshot.FormatBaseName(baseIndex))
		base, err := readBase(options, source.basePath, nil)
		if err != nil {
			return source, err
		}
		source.end = base.Position
	}
	for _, index := range selectAfter(deltaIndexes, baseIndex) {
		delta, err := verifyDeltaFile(options, directory.GetPath(snapshot.FormatDeltaName(index)), throttle)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return source, err
		}
		if err != nil || delta.previousIndex != source.end.Log.Index || delta.Log.Index != index {
			break
		}
		source.deltaIndexes, source.end = append(source.deltaIndexes, index), delta.Position
	}
	return source, nil
}
