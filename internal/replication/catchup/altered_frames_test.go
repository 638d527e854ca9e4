package catchup

import (
	"bytes"
	"context"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// alteringPeer changes the time of the last frame of each stream, with a valid checksum.
type alteringPeer struct{ Peer }

func (p alteringPeer) OpenFrames(ctx context.Context, first, last ledger.Version) (io.ReadCloser, error) {
	stream, err := p.Peer.OpenFrames(ctx, first, last)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var altered []byte
	reader := ledger.NewFrameReader(stream, transferBytes)
	for version := first; version <= last; version++ {
		var record ledger.Record
		frame, err := reader.ReadFrame()
		if err != nil {
			return nil, err
		} else if err := record.DecodeBody(frame[ledger.FrameHeaderBytes:]); err != nil {
			return nil, err
		}
		if version == last {
			record.Time++
		}
		altered = record.AppendFrame(altered)
	}
	return io.NopCloser(bytes.NewReader(altered)), nil
}

func TestAlteredFramesOfOnePeerAreCopiedAgainFromAnother(t *testing.T) {
	h := generateSmallHistory(t, 10, 5)
	source := h.newNode(t, 5)
	peer := source.openSource()
	for _, flushCount := range []int{0, 2} {
		node := h.newNode(t, flushCount)
		require.NoError(t, Run(t.Context(), node.getOptions(alteringPeer{peer}, peer)))
		node.requireEqual(source)
	}
}
