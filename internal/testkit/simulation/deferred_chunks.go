package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// deferredChunkInterval is long enough for other faults to meet a node with an incomplete ledger.
const deferredChunkInterval = 40 * time.Millisecond

// copyDeferredChunks checks a root that only the peers can supply, copies one chunk, and schedules itself again.
func (p *process) copyDeferredChunks() {
	if p.ended || p.replica.GetChunks().GetLastDeferredVersion() == 0 {
		return
	}
	c, chunks := p.cluster, p.replica.GetChunks()
	c.timeline.scheduleStep(deferredChunkInterval, p.copyDeferredChunks)
	if p.paused || p.node.staysIncomplete {
		return
	}
	peers := p.listPeers(func(struct{}) bool { return true })
	chunks.SetArchive(catchup.NewPeerChunks(context.Background(), func() []catchup.Peer { return peers }))
	version := 1 + ledger.Version(c.random.Uint64N(uint64(chunks.GetLastDeferredVersion())))
	root, err := chunks.GetRootHash(version)
	if err == nil && root != c.Checker.GetCheckpoint(version).Root {
		err = fmt.Errorf("P3: its root at the deferred version %d differs from the committed one", version)
	}
	if err == nil && !p.runInterruptibly(func() { err = catchup.CopyDeferredChunk(context.Background(), chunks, peers, nil) }) {
		return
	}
	if !errors.Is(err, catchup.ErrNoSource) && !errors.Is(err, chunkstore.ErrArchiveUnavailable) {
		p.node.check(err)
		c.recordEvent("deferred chunk", p.node)
	}
}

func (c *peerConnection) OpenRecentStart(ctx context.Context) (io.ReadCloser, error) {
	return c.openStream(func(source *catchup.Source) (io.ReadCloser, error) { return source.OpenRecentStart(ctx) })
}

func (c *peerConnection) OpenChunkHeader(ctx context.Context, first ledger.Version) (io.ReadCloser, error) {
	return c.openStream(func(source *catchup.Source) (io.ReadCloser, error) { return source.OpenChunkHeader(ctx, first) })
}

func (c *peerConnection) OpenChunkRange(ctx context.Context, version ledger.Version, offset, sizeBytes int64) (io.ReadCloser, error) {
	return c.openStream(func(source *catchup.Source) (io.ReadCloser, error) {
		return source.OpenChunkRange(ctx, version, offset, sizeBytes)
	})
}

func (c *peerConnection) OpenHolding(ctx context.Context, query catchup.HoldingQuery) (io.ReadCloser, error) {
	return c.openStream(func(source *catchup.Source) (io.ReadCloser, error) { return source.OpenHolding(ctx, query) })
}
