package catchup

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// failingHashPeer fails only the requests for leaf hashes.
type failingHashPeer struct {
	*Source
	err error
}

func (p failingHashPeer) OpenLeafHashes(context.Context, ledger.Version) (io.ReadCloser, error) {
	return nil, p.err
}

func TestFailedRequestForLeafHashesRotatesThePeers(t *testing.T) {
	h := generateSmallHistory(t, 1, baseFlushCount)
	node := h.newNode(t, len(h.batches))
	source := node.openSource()
	name := node.chunks.ListSealedChunks()[0]
	peers := NewPeerChunks(t.Context(), func() []Peer { return []Peer{failingHashPeer{source, os.ErrDeadlineExceeded}, source} })
	require.Nil(t, peers.FindLeafHashes(name))
	require.NotNil(t, peers.FindLeafHashes(name), "rotation after the failure")
}
