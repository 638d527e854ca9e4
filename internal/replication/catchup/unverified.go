package catchup

import (
	"context"
	"io"

	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const unverifiedFilePath = "/catchup/v1/unverified-file"

// streamingPeer is a Peer that can send a file without reading it twice.
type streamingPeer interface {
	// OpenUnverifiedFile is OpenSnapshotFile without the source's verification. A receiver that finds
	// the file invalid calls OpenSnapshotFile, from which the source learns of its damage.
	OpenUnverifiedFile(ctx context.Context, receiverID ledger.NodeID, name string, offset int64) (io.ReadCloser, error)
}

// OpenUnverifiedFile implements streamingPeer.
func (s *Source) OpenUnverifiedFile(_ context.Context, receiverID ledger.NodeID, name string, offset int64) (io.ReadCloser, error) {
	return s.openLeasedFile(receiverID, name, offset, func(*store.Pin, string) error { return nil })
}

// OpenUnverifiedFile implements streamingPeer.
func (c Client) OpenUnverifiedFile(ctx context.Context, receiverID ledger.NodeID, name string, offset int64) (io.ReadCloser, error) {
	return c.openStream(ctx, unverifiedFilePath+formatFileQuery(receiverID, name, offset))
}

// openFile lets the source verify the file only if needsVerification is set, or if it fails to open the file otherwise.
func (s *session) openFile(ctx context.Context, name string, offset int64, needsVerification bool) (io.ReadCloser, error) {
	if peer, isStreaming := s.peer.(streamingPeer); isStreaming && !needsVerification {
		if stream, err := peer.OpenUnverifiedFile(ctx, s.NodeID, name, offset); err == nil {
			return stream, nil
		}
	}
	return s.peer.OpenSnapshotFile(ctx, s.NodeID, name, offset)
}
