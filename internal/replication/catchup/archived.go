package catchup

import (
	"context"
	"fmt"
	"io"

	"hubbard.example/ledgerkv/ledger"
)

const (
	ledgerStartPath = "/catchup/v1/ledger-start"
	latestStartPath = "/catchup/v1/latest-start"
)

// archivingPeer is a Peer that can say how much of the ledger a receiver with an archive may defer.
type archivingPeer interface {
	// OpenLedgerStart streams the header of the first chunk to copy. The archive holds every earlier version.
	OpenLedgerStart(ctx context.Context) (io.ReadCloser, error)
	// OpenLatestStart is OpenLedgerStart for a receiver that keeps none of its chunks. It also skips the archived records of the deltas.
	OpenLatestStart(ctx context.Context) (io.ReadCloser, error)
}

// OpenLedgerStart implements archivingPeer. The chunks after the oldest base are
// copied even if they are archived, so that a receiver which has reached that base keeps its own.
func (s *Source) OpenLedgerStart(context.Context) (io.ReadCloser, error) {
	return s.openUnarchivedHeader(s.store.GetLastPrunableVersion())
}

// OpenLatestStart implements archivingPeer.
func (s *Source) OpenLatestStart(context.Context) (io.ReadCloser, error) {
	return s.openUnarchivedHeader(s.store.GetDurableCheckpointVersion())
}

func (s *Source) openUnarchivedHeader(maxSkippedVersion ledger.Version) (io.ReadCloser, error) {
	if err := s.checkCopied(ledger.GenesisID.Version); err != nil {
		return nil, err
	}
	return s.openChunkHeader(min(s.chunks.GetArchivedVersion(), maxSkippedVersion) + 1)
}

func (s *Source) openChunkHeader(version ledger.Version) (io.ReadCloser, error) {
	start, err := s.chunks.ReadChunkHeader(version)
	if err != nil {
		return nil, err
	}
	return newMemoryStream(s.chunks.EncodeChunkHeader(&start)), nil
}

// OpenLedgerStart implements archivingPeer.
func (c Client) OpenLedgerStart(ctx context.Context) (io.ReadCloser, error) {
	return c.openStream(ctx, ledgerStartPath)
}

// OpenLatestStart implements archivingPeer.
func (c Client) OpenLatestStart(ctx context.Context) (io.ReadCloser, error) {
	return c.openStream(ctx, latestStartPath)
}

// deferArchivedChunks moves the end of the ledger past what the peer has found in the archive, without contacting the
// archive. A ledger that the peer's own files continue keeps its chunks, unless no peer supplies its next version.
// The next root check covers the header.
func (s *session) deferArchivedChunks(ctx context.Context) error {
	peer, isArchiving := s.peer.(archivingPeer)
	if !s.HasArchive || !isArchiving {
		return nil
	}
	isAtGap := s.mustDefer && s.unservedVersion > s.chunks.GetLastID().Version
	if !s.chunks.IsNew() && !isAtGap {
		if holding, err := queryHolding(ctx, s.peer, HoldingQuery{}); err == nil && holding.FirstVersion <= s.chunks.GetLastID().Version+1 {
			return nil
		}
	}
	start, err := s.fetchChunkHeader(ctx, peer.OpenLedgerStart)
	isArchived := err == nil
	// A peer that has deferred chunks itself, or whose archive has an alarm, says nothing about the archive.
	needsRecentStart := isAtGap && start.Tree.GetSize() <= s.chunks.GetLastID().Version
	if err != nil && !needsRecentStart {
		holding, holdingErr := queryHolding(ctx, s.peer, HoldingQuery{})
		needsRecentStart = holdingErr == nil && holding.IsDeferred
	}
	if deferring, isDeferring := s.peer.(deferringPeer); isDeferring && needsRecentStart {
		start, err = s.fetchChunkHeader(ctx, deferring.OpenRecentStart)
		isArchived = false
	}
	if err != nil || start.Tree.GetSize() <= s.chunks.GetLastID().Version && !s.chunks.IsNew() && !isAtGap {
		return err
	}
	if latest, err := s.fetchChunkHeader(ctx, peer.OpenLatestStart); err == nil && latest.Tree.GetSize() > start.Tree.GetSize() {
		start = latest
	}
	if start.Tree.GetSize() <= s.chunks.GetLastID().Version {
		return nil
	}
	s.startStep("deferring the archived versions through %d", start.Tree.GetSize())
	return s.chunks.DeferChunksBefore(&start, isArchived)
}

func (r *receiver) fetchChunkHeader(ctx context.Context, open func(context.Context) (io.ReadCloser, error)) (ledger.ChunkHeader, error) {
	start, ledgerID, err := receiveChunkHeader(ctx, open)
	if err == nil && ledgerID != r.Store.Genesis.GetGenesisAt(start.GetFirstVersion()).LedgerID {
		err = fmt.Errorf("%w: ledger ID is %s", ledger.ErrForeignLedger, ledgerID)
	}
	return start, attributeInvalidData(err)
}

func receiveChunkHeader(ctx context.Context, open func(context.Context) (io.ReadCloser, error)) (start ledger.ChunkHeader, ledgerID string, _ error) {
	stream, err := open(ctx)
	if err != nil {
		return start, ledgerID, newPeerError("%v", err)
	}
	defer stream.Close()
	encoding, err := io.ReadAll(io.LimitReader(peerStream{ReadCloser: stream}, int64(ledger.MaxChunkHeaderBytes)))
	if err != nil {
		return start, ledgerID, err
	}
	return ledger.ParseChunkHeader(encoding)
}
