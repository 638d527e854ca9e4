package backup

import (
	"context"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// isHistoryLost reports whether starting the new ledger at version first gives up records that the sources
// hold or should hold. That is not so if the ledger never had them, or if backup --skip-history omitted them.
func (c *historyCopier) isHistoryLost(ctx context.Context, locations []*storedLedger, first ledger.Version) (bool, error) {
	if first <= c.genesis.GetFirstAvailableVersion() {
		return false, nil
	}
	isSkipped := false
	for _, stored := range locations {
		isArchive, err := stored.archive.IsWrittenByNodes(ctx)
		if err != nil || stored.hasStoredChunkBefore(first) || isArchive && stored.findStart(first) != 0 {
			return true, err
		}
		// A run with --skip-history starts at the chunk of its snapshot, and omits the chunk before that.
		isSkipped = isSkipped || first <= stored.completeFromVersion || stored.hasSnapshotInChunk(first) || stored.mayHaveExpiredSnapshotInChunk(first)
	}
	for index := 0; index < len(c.sources) && !isSkipped; index++ {
		if listed, err := c.sources[index].list(); err != nil || listed.findStart(first-1) != 0 {
			return true, err
		}
	}
	return false, nil
}

// hasStoredChunkBefore reports whether the listing or a run record shows that the chunk before version first was stored.
func (s *storedLedger) hasStoredChunkBefore(first ledger.Version) bool {
	return first <= s.fullHistoryVersion || s.completeFromVersion != 0 && s.completeFromVersion < first && first <= s.completedVersion ||
		slices.ContainsFunc(s.copies, func(listed chunkCopy) bool { return listed.name.LastVersion == first-1 })
}

// mayHaveExpiredSnapshotInChunk is for a run record without its first version. It reports whether the location is what
// runs with --skip-history and --keep-snapshots leave: a full run stores the first chunk, and snapshots expire oldest first.
func (s *storedLedger) mayHaveExpiredSnapshotInChunk(first ledger.Version) bool {
	return s.completedVersion != 0 && s.completeFromVersion == 0 && s.findStart(s.genesis.GetFirstAvailableVersion()) == 0 &&
		len(s.snapshotVersions) > 1 && s.snapshotVersions[0] > first
}

// canExtendHistory reports whether a source has the chunk before the first one of parent.
func (c *historyCopier) canExtendHistory(ctx context.Context, parent *ledger.Genesis) (bool, error) {
	header := parent.GetFirstChunkHeader()
	start := &header.Tree
	if start.GetSize() == 0 {
		return false, nil
	}
	reader := &historyReader{genesis: c.genesis, sources: c.sources, end: ledger.Checkpoint{Version: start.GetSize(), Root: start.GetRootHash()}}
	if _, err := reader.readPreviousChunk(ctx); !isChunkLost(err) {
		return err == nil, err
	}
	return false, nil
}
