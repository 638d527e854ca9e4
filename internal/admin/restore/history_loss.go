package restore

import (
	"context"

	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/ledger"
)

// isHistoryLost reports whether starting the new ledger at version first gives up records that the sources
// hold or should hold. That is not so if the ledger never had them, or if backup --skip-history omitted them.
func (c *historyCopier) isHistoryLost(ctx context.Context, locations []*ledgercopy.Listing, first ledger.Version) (bool, error) {
	if first <= c.genesis.GetFirstAvailableVersion() {
		return false, nil
	}
	isSkipped := false
	for _, stored := range locations {
		if err := stored.ListFrom(ctx, 0); err != nil {
			return true, err
		}
		isArchive, err := stored.Archive.IsWrittenByNodes(ctx)
		if err != nil || stored.HasStoredChunkBefore(first) || isArchive && stored.FindStart(first) != 0 {
			return true, err
		}
		// A run with --skip-history starts at the chunk of its snapshot, and omits the chunk before that.
		isSkipped = isSkipped || first <= stored.CompleteFromVersion || stored.HasSnapshotInChunk(first) || stored.MayHaveExpiredSnapshotInChunk(first)
	}
	for index := 0; index < len(c.sources) && !isSkipped; index++ {
		if listed, err := c.sources[index].listFrom(first - 1); err != nil || listed.FindStart(first-1) != 0 {
			return true, err
		}
	}
	return false, nil
}

// canExtendHistory reports whether a source has the chunk before the first one of parent.
func (c *historyCopier) canExtendHistory(ctx context.Context, parent *ledger.Genesis) (bool, error) {
	header := parent.GetFirstChunkHeader()
	start := &header.Tree
	if start.GetSize() == 0 {
		return false, nil
	}
	reader := &historyReader{genesis: c.genesis, sources: c.sources, end: ledger.Checkpoint{Version: start.GetSize(), Root: start.GetRootHash()}}
	if _, err := reader.readPreviousChunk(ctx); !ledgercopy.IsChunkLost(err) {
		return err == nil, err
	}
	return false, nil
}
