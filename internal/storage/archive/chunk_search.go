package archive

import (
	"context"

	"hubbard.example/ledgerkv/ledger"
)

// A bucket lists only forwards, and a year of a ledger has millions of chunks.
// These searches therefore list a few chunks at exponentially growing distances.
const (
	// probeChunkCount chunks are examined by one probe.
	probeChunkCount = 24
	// The distance between two probes starts at firstProbeDistance versions, and grows by probeDistanceFactor.
	firstProbeDistance, probeDistanceFactor = 64, 8
)

// FindLastChunk returns the last chunk that starts before version limit, or the zero
// StoredChunk. The number of listings is logarithmic in its distance from version hint.
func (a *Archive) FindLastChunk(ctx context.Context, hint, limit ledger.Version) (last StoredChunk, err error) {
	// No chunk starts from high to limit, and last is the last one that starts before low.
	low, high, from, distance := ledger.Version(0), limit, min(hint, limit-1), ledger.Version(firstProbeDistance)
	for low < high {
		count := 0
		for stored, err := range a.IterateChunks(ctx, from) {
			if err != nil {
				return StoredChunk{}, err
			} else if stored.Name.FirstVersion >= high {
				break
			} else if last, count = stored, count+1; count > probeChunkCount {
				break
			}
		}
		switch {
		case count == 0:
			high = from
			distance = min(distance, high-low)
			from = high - min(distance, (high-low+1)/2)
		case count > probeChunkCount:
			low = last.Name.FirstVersion + 1
			distance = min(distance, high-low)
			from = low + min(distance, (high-low)/2)
		default:
			return last, nil
		}
		if distance < high/probeDistanceFactor {
			distance *= probeDistanceFactor
		} else {
			distance = high
		}
	}
	return last, nil
}

// FindNextChunk returns the first chunk that starts at or after version from, or the zero name.
func (a *Archive) FindNextChunk(ctx context.Context, from ledger.Version) (ledger.ChunkName, error) {
	for stored, err := range a.IterateChunks(ctx, from) {
		return stored.Name, err
	}
	return ledger.ChunkName{}, nil
}

// FindEarlierStart returns the first version of the chunkCount-th last chunk that starts before version limit, or 0 if there are fewer.
func (a *Archive) FindEarlierStart(ctx context.Context, limit ledger.Version, chunkCount int) (ledger.Version, error) {
	for distance := ledger.Version(firstProbeDistance); ; distance *= 2 {
		last, err := a.FindLastChunk(ctx, limit, limit)
		if err != nil || !last.Name.IsSealed() {
			return 0, err
		}
		from := last.Name.FirstVersion
		distance = min(max(distance, last.Name.LastVersion-from), from)
		var starts []ledger.Version
		for stored, err := range a.IterateChunks(ctx, from-distance) {
			if err != nil {
				return 0, err
			} else if stored.Name.FirstVersion >= limit {
				break
			}
			starts = append(starts, stored.Name.FirstVersion)
		}
		if len(starts) >= chunkCount {
			return starts[len(starts)-chunkCount], nil
		}
		limit, chunkCount = from-distance, chunkCount-len(starts)
	}
}
