package catchup

import (
	"context"
	"io"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestChunkIsSentDuringItsVerificationButNeverWholeIfDamaged(t *testing.T) {
	source := generateHistory(t, 1, 8, 4*transferBytes, 10, 128<<10).newNode(t, 8)
	peer, name := source.openSource(), source.chunks.ListSealedChunks()[0]
	readChunk := func() ([]byte, error) {
		stream, err := peer.OpenChunk(t.Context(), name.FirstVersion)
		require.NoError(t, err, "the stream starts before the verification ends")
		defer stream.Close()
		return io.ReadAll(stream)
	}
	content, err := readChunk()
	require.NoError(t, err)
	require.Equal(t, source.readFiles("ledger", ".chunk")[name.String()], string(content))

	stream, err := peer.OpenChunk(t.Context(), name.FirstVersion)
	require.NoError(t, err)
	require.NoError(t, stream.Close(), "a receiver may leave early")

	source.flipByte(source.getPath("ledger", name.String()), int64(len(content))-1)
	partial, err := readChunk()
	require.ErrorIs(t, err, ledger.ErrCorrupt)
	require.Less(t, len(partial), len(content))
}

// rangePeer calls beforeRange before each read of a part of a chunk.
type rangePeer struct {
	*Source
	beforeRange func() error
}

func (p rangePeer) OpenChunkRange(ctx context.Context, version ledger.Version, offset, sizeBytes int64) (io.ReadCloser, error) {
	if err := p.beforeRange(); err != nil {
		return nil, err
	}
	return p.Source.OpenChunkRange(ctx, version, offset, sizeBytes)
}

func startDeferringNode(t *testing.T) (*testNode, *Source) {
	h, _, peer := newDeferringFixture(t)
	node := h.newNode(t, 0)
	require.NoError(t, node.runDeferring(peer, peer))
	node.openSource()
	return node, peer
}

func TestDeferredReadsStayWithThePeerThatAnswered(t *testing.T) {
	node, peer := startDeferringNode(t)
	failureCount := 0
	silent := rangePeer{peer, func() error {
		failureCount++
		return context.DeadlineExceeded
	}}
	node.chunks.SetArchive(NewPeerChunks(t.Context(), func() []Peer { return []Peer{silent, peer} }))
	_, err := node.chunks.ReadFrames(1, math.MaxInt)
	require.NoError(t, err)
	require.Equal(t, 1, failureCount)
}

func TestDeferredReadUsesTheChunkThatArrivesMeanwhile(t *testing.T) {
	node, peer := startDeferringNode(t)
	version := node.chunks.GetLastDeferredVersion()
	isCopied := false
	copying := rangePeer{peer, func() error {
		if isCopied {
			return nil
		}
		isCopied = true
		return CopyDeferredChunk(t.Context(), node.chunks, []Peer{peer}, nil)
	}}
	node.chunks.SetArchive(NewPeerChunks(t.Context(), func() []Peer { return []Peer{copying} }))
	_, err := node.chunks.ReadFrames(version, 1)
	require.NoError(t, err)
}
