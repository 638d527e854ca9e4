package catchup

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	recentStartPath = "/catchup/v1/recent-start"
	chunkRangePath  = "/catchup/v1/chunk-range"
	prunedRootPath  = "/catchup/v1/pruned-root"
	leafHashesPath  = "/catchup/v1/leaf-hashes"
)

// deferringPeer is a Peer that lets a receiver serve before it has the old chunks.
type deferringPeer interface {
	// OpenRecentStart streams the header of the first chunk that a rebuilt replica needs in order to open.
	OpenRecentStart(ctx context.Context) (io.ReadCloser, error)
	// OpenChunkHeader streams the unauthenticated header of the local chunk that starts at first.
	OpenChunkHeader(ctx context.Context, first ledger.Version) (io.ReadCloser, error)
	// OpenChunkRange streams a rangeHeader, and up to sizeBytes from offset in the sealed chunk that holds version.
	OpenChunkRange(ctx context.Context, version ledger.Version, offset, sizeBytes int64) (io.ReadCloser, error)
}

// hashingPeer is a Peer that serves a chunkstore.HashingArchive.
type hashingPeer interface {
	// OpenLeafHashes streams the hash of each record of the sealed chunk that holds version.
	OpenLeafHashes(ctx context.Context, version ledger.Version) (io.ReadCloser, error)
}

// rangeHeader is sent as little-endian integers.
type rangeHeader struct {
	Name      ledger.ChunkName
	SizeBytes int64
}

// OpenRecentStart implements deferringPeer.
func (s *Source) OpenRecentStart(context.Context) (io.ReadCloser, error) {
	if s.store.GetPosition().PendingMembership != nil {
		// The receiver may have to sign the root at that record, which follows the last checkpoint.
		return s.openChunkHeader(s.store.GetLastPrunableVersion() + 1)
	}
	return s.openChunkHeader(s.store.GetRetention().OldestBase.Version + 1)
}

// OpenChunkRange implements deferringPeer.
func (s *Source) OpenChunkRange(_ context.Context, version ledger.Version, offset, sizeBytes int64) (io.ReadCloser, error) {
	part, err := s.chunks.ReadChunkRange(version, offset, sizeBytes)
	if err != nil {
		return nil, err
	}
	header, err := binary.Append(nil, binary.LittleEndian, rangeHeader{part.Name, part.SizeBytes})
	return newMemoryStream(append(header, part.Content...)), err
}

// OpenRecentStart implements deferringPeer.
func (c Client) OpenRecentStart(ctx context.Context) (io.ReadCloser, error) {
	return c.openStream(ctx, recentStartPath)
}

// OpenChunkRange implements deferringPeer.
func (c Client) OpenChunkRange(ctx context.Context, version ledger.Version, offset, sizeBytes int64) (io.ReadCloser, error) {
	return c.openStream(ctx, fmt.Sprintf("%s?version=%d&offset=%d&size=%d", chunkRangePath, version, offset, sizeBytes))
}

// OpenLeafHashes implements hashingPeer.
func (s *Source) OpenLeafHashes(_ context.Context, version ledger.Version) (io.ReadCloser, error) {
	hashes, err := s.chunks.ReadLeafHashes(version)
	if err != nil {
		return nil, err
	}
	encoding, err := binary.Append(nil, binary.LittleEndian, hashes)
	return newMemoryStream(encoding), err
}

// OpenLeafHashes implements hashingPeer.
func (c Client) OpenLeafHashes(ctx context.Context, version ledger.Version) (io.ReadCloser, error) {
	return c.openStream(ctx, fmt.Sprintf("%s?version=%d", leafHashesPath, version))
}

// readChunkRange fills buffer from the chunk of peer that holds version. It authenticates nothing, and each error is a peerError.
func readChunkRange(ctx context.Context, peer Peer, version ledger.Version, offset int64, buffer []byte) (header rangeHeader, err error) {
	source, isDeferring := peer.(deferringPeer)
	if !isDeferring {
		return header, newPeerError("it serves no part of a chunk")
	}
	stream, err := source.OpenChunkRange(ctx, version, offset, int64(len(buffer)))
	if err != nil {
		return header, newPeerError("%v", err)
	}
	defer stream.Close()
	if err = binary.Read(stream, binary.LittleEndian, &header); err == nil {
		_, err = io.ReadFull(stream, buffer)
	}
	if err != nil {
		return header, newPeerError("receive %d bytes of the chunk with version %d: %v", len(buffer), version, err)
	}
	if header.Name.FirstVersion == 0 || header.Name.FirstVersion > version || header.Name.LastVersion < version || header.SizeBytes <= 0 {
		return header, newPeerError("received chunk %s of %d bytes, expected the one with version %d", header.Name, header.SizeBytes, version)
	}
	// Reaching the end of the response keeps its connection.
	_, _ = stream.Read(make([]byte, 1))
	return header, nil
}

// deferOldChunks moves the end of a new ledger to the peer's recent chunks. The next root check covers the header.
// With too few peers that could pass a CopyCheck, the node is ready sooner if it copies everything at once.
func (s *session) deferOldChunks(ctx context.Context) error {
	peer, isDeferring := s.peer.(deferringPeer)
	if s.MinChunkHolderCount == 0 || s.HasArchive || !isDeferring || !s.chunks.IsNew() {
		return nil
	}
	start, err := s.fetchChunkHeader(ctx, peer.OpenRecentStart)
	if err != nil || start.Tree.GetSize() <= s.chunks.GetLastID().Version {
		return nil //nolint:nilerr // The whole ledger is copied instead.
	}
	holderCount := 0
	for _, holder := range s.Peers {
		holding, err := queryHolding(ctx, holder, HoldingQuery{})
		if err != nil || holding.IsDeferred || holding.LastVersion < start.Tree.GetSize() {
			continue
		}
		if holderCount++; holderCount == s.MinChunkHolderCount {
			s.startStep("deferring the versions through %d", start.Tree.GetSize())
			return s.chunks.DeferChunksBefore(&start, false)
		}
	}
	return nil
}

// CopyDeferredChunk copies the newest deferred chunk of chunks, which may be in use.
// It returns ErrNoSource if neither a peer nor a detached file has an authentic copy. The peer that has one moves to the front of peers.
func CopyDeferredChunk(ctx context.Context, chunks *chunkstore.Store, peers []Peer, throttle pacing.Throttle) error {
	// brokenOffsets has, for each of peers, the offset at which its stream broke, or 0.
	brokenOffsets, index := make([]int64, len(peers)), -1
	err := tryPeers(ctx, peers, func(peer Peer) error {
		index++
		startTime := time.Now()
		return copyDeferredChunkFrom(ctx, chunks, peer, throttle, func(offset int64) bool {
			// Another peer may send the whole chunk sooner than a slow one sends the rest.
			if _, isClient := peer.(Client); len(peers) == 1 || isClient && float64(offset) >= slowSourceBytesPerSecond*time.Since(startTime).Seconds() {
				return true
			}
			brokenOffsets[index] = offset
			return false
		})
	})
	// If none does, the peers whose streams broke may resume, beginning with the one that sent most.
	for errors.Is(err, ErrNoSource) && len(peers) > 0 && slices.Max(brokenOffsets) > 0 {
		index = slices.Index(brokenOffsets, slices.Max(brokenOffsets))
		brokenOffsets[index] = 0
		err = tryPeers(ctx, peers[index:index+1], func(peer Peer) error {
			return copyDeferredChunkFrom(ctx, chunks, peer, throttle, func(int64) bool { return true })
		})
	}
	if err == nil {
		peers[0], peers[index] = peers[index], peers[0]
	}
	// The deferral may have detached the last copy. The next call repeats a failed attempt.
	if errors.Is(err, ErrNoSource) && chunks.PrependDetachedChunk() == nil {
		return nil
	}
	return err
}

func copyDeferredChunkFrom(ctx context.Context, chunks *chunkstore.Store, peer Peer, throttle pacing.Throttle, shouldResume func(offset int64) bool) error {
	header, err := readChunkRange(ctx, peer, chunks.GetLastDeferredVersion(), 0, nil)
	if err != nil {
		return err
	}
	stream, err := peer.OpenChunk(ctx, header.Name.FirstVersion)
	if err != nil {
		return newPeerError("%v", err)
	}
	defer stream.Close()
	err = chunks.PrependChunk(header.Name, peerStream{&resumingChunkStream{ReadCloser: stream, ctx: ctx, peer: peer, header: header, shouldResume: shouldResume}, throttle})
	if _, isLocalDamage := errors.AsType[*chunkstore.DamageError](err); isLocalDamage {
		return err
	}
	return attributeInvalidData(err, chunkstore.ErrInvalidCopy)
}

// PeerChunks reads deferred chunks from peers. It implements chunkstore.Archive, whose caller authenticates them.
type PeerChunks struct {
	ctx       context.Context
	listPeers func() []Peer
	// firstIndex rotates the peers, so that a read asks the one that answered last, or another after a failed authentication.
	firstIndex atomic.Uint32
	// slowRates maps a peer's ID to the bytes per second of its last slow read, or to 0 after a failed one.
	slowRates sync.Map
}

// NewPeerChunks returns a PeerChunks whose calls fail once ctx ends.
func NewPeerChunks(ctx context.Context, listPeers func() []Peer) *PeerChunks {
	return &PeerChunks{ctx: ctx, listPeers: listPeers}
}

// OpenChunk implements chunkstore.Archive.
func (p *PeerChunks) OpenChunk(version ledger.Version) (ledger.ChunkName, *io.SectionReader, error) {
	chunk := peerChunk{p, version}
	header, err := chunk.readRange(nil, 0)
	return header.Name, io.NewSectionReader(chunk, 0, header.SizeBytes), err
}

// FindLeafHashes implements chunkstore.HashingArchive. It asks only the peer that answered last, and rotates the peers if that fails.
func (p *PeerChunks) FindLeafHashes(name ledger.ChunkName) []ledger.Hash {
	peers := p.listPeers()
	if len(peers) == 0 {
		return nil
	}
	index := p.firstIndex.Load()
	peer, isHashing := peers[int(index)%len(peers)].(hashingPeer)
	if !isHashing {
		return nil
	}
	stream, err := peer.OpenLeafHashes(p.ctx, name.FirstVersion)
	if err == nil {
		defer stream.Close()
		hashes := make([]ledger.Hash, name.LastVersion-name.FirstVersion+1)
		if binary.Read(stream, binary.LittleEndian, hashes) == nil {
			return hashes
		}
	}
	p.firstIndex.CompareAndSwap(index, index+1)
	return nil
}

// HasPeerPrunedRoot implements chunkstore.PeerRootSource.
func (p *PeerChunks) HasPeerPrunedRoot(root ledger.Hash) bool {
	return slices.ContainsFunc(p.listPeers(), func(peer Peer) bool {
		client, isClient := peer.(Client)
		return isClient && drainStream(client.openStream(p.ctx, fmt.Sprintf("%s?name=%x", prunedRootPath, root[:]))) == nil
	})
}

// confirmPrunedRoot fails unless this node has pruned a chunk that ended with the root in hexadecimal digits.
func (s *Source) confirmPrunedRoot(digits string) error {
	root, err := hex.DecodeString(digits)
	if err != nil || len(root) != len(ledger.Hash{}) || !s.chunks.HasPrunedRoot(ledger.Hash(root)) {
		return fmt.Errorf("no pruned chunk ended with root %.64q", digits)
	}
	return nil
}

// ReportDamage implements chunkstore.Archive.
func (p *PeerChunks) ReportDamage(ledger.ChunkName, error) {
	p.firstIndex.Add(1)
}

// shouldLeavePeer records a read of sizeBytes from peer. After a slow one it prefers next, unless that has been about as slow, or has failed.
func (p *PeerChunks) shouldLeavePeer(peer, next Peer, sizeBytes int, duration time.Duration, readErr error) bool {
	// The round trip decides the duration of a smaller read.
	const minMeasuredBytes = 64 << 10
	client, isClient := peer.(Client)
	if readErr != nil {
		p.slowRates.Store(client.PeerID, 0.0)
		return true
	}
	if !isClient || sizeBytes < minMeasuredBytes {
		return false
	}
	bytesPerSecond := float64(sizeBytes) / duration.Seconds()
	if duration < probeDuration || bytesPerSecond >= slowSourceBytesPerSecond {
		p.slowRates.Delete(client.PeerID)
		return false
	}
	p.slowRates.Store(client.PeerID, bytesPerSecond)
	nextClient, _ := next.(Client)
	nextRate, isKnown := p.slowRates.Load(nextClient.PeerID)
	return !isKnown || nextRate.(float64) > minSpeedup*bytesPerSecond
}

// peerChunk is the chunk that holds version. All peers have the same bytes.
type peerChunk struct {
	*PeerChunks
	version ledger.Version
}

func (c peerChunk) ReadAt(buffer []byte, offset int64) (int, error) {
	if _, err := c.readRange(buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

func (c peerChunk) readRange(buffer []byte, offset int64) (header rangeHeader, err error) {
	peers := c.listPeers()
	index := c.firstIndex.Load()
	first := int(index) % max(len(peers), 1)
	if err := tryPeers(c.ctx, slices.Concat(peers[first:], peers[:first]), func(peer Peer) (err error) {
		startTime := time.Now()
		header, err = readChunkRange(c.ctx, peer, c.version, offset, buffer)
		if c.shouldLeavePeer(peer, peers[int(index+1)%len(peers)], len(buffer), time.Since(startTime), err) {
			c.firstIndex.CompareAndSwap(index, index+1)
			index++
		}
		return err
	}); err != nil {
		return header, fmt.Errorf("this node has not yet copied version %d: %w", c.version, err)
	}
	return header, nil
}
