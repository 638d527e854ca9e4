package store

import (
	"errors"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

// RebuildLocally is Rebuild from the intact snapshot files of options.DataDirectory itself. The caller's log has the
// entries after logStartIndex through logEndIndex, and replays the rest. Unless the files and
// that log together cover every flush point, the error wraps ErrDamaged and nothing changes.
func RebuildLocally(options Options, logStartIndex, logEndIndex cluster.LogIndex, throttle pacing.Throttle) (*Store, error) {
	return openLocked(options, func(options Options) error {
		source := snapshot.NewDirectory(options.FS, options.getPath(datadir.SnapshotsDirectoryName))
		contents, err := source.ListContents()
		if err != nil {
			return err
		}
		// The empty store is the first base. An older base keeps more of the snapshot points.
		baseIndexes := append([]cluster.LogIndex{cluster.GenesisPosition.Index}, contents.Bases...)
		if newestIndex := slices.Max(slices.Concat(baseIndexes, contents.Deltas)); newestIndex > logEndIndex {
			return fmt.Errorf("%w: the snapshot files reach log index %d, but the log ends at %d", ErrDamaged, newestIndex, logEndIndex)
		}
		for _, baseIndex := range baseIndexes {
			indexes, err := listIntactDeltas(options, source, baseIndex, contents.Deltas, throttle)
			if err != nil {
				return err
			}
			if slices.Max(append([]cluster.LogIndex{baseIndex}, indexes...)) < logStartIndex {
				continue
			}
			var basePath string
			if baseIndex != cluster.GenesisPosition.Index {
				basePath = source.GetPath(snapshot.FormatBaseName(baseIndex))
				if _, err := VerifyBase(options, basePath, throttle); errors.Is(err, ErrDamaged) {
					continue
				} else if err != nil {
					return err
				}
			}
			return rebuildFiles(options, basePath, source, indexes)
		}
		return fmt.Errorf("%w: no intact base and deltas reach log index %d, where the log starts", ErrDamaged, logStartIndex)
	})
}

// listIntactDeltas returns those of indexes that continue baseIndex without damage or a gap.
func listIntactDeltas(options Options, source *snapshot.Directory, baseIndex cluster.LogIndex, indexes []cluster.LogIndex, throttle pacing.Throttle) ([]cluster.LogIndex, error) {
	indexes = selectAfter(indexes, baseIndex)
	previousIndex := baseIndex
	for count, index := range indexes {
		delta, err := verifyDeltaFile(options, source.GetPath(snapshot.FormatDeltaName(index)), throttle)
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, err
		}
		if delta.previousIndex != previousIndex || delta.Log.Index != index {
			return indexes[:count], nil
		}
		previousIndex = index
	}
	return indexes, nil
}
