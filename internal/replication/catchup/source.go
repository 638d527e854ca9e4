package catchup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// MaxBytesPerSecond bounds a copy. It is about 18 times what a cluster at full load produces, and less than half of a disk's bandwidth.
	MaxBytesPerSecond = 384 << 20
	maxLeaseCount     = 64
	// transferBytes is the unit of reads, writes and writeback in a transfer.
	transferBytes = 512 << 10
)

var errSourceClosed = errors.New("replica is closed")

// Source is the Peer of an open replica. It is safe for concurrent use. An error
// that matches store.ErrDamaged or ledger.ErrCorrupt reports damage to that
// replica's own files.
type Source struct {
	store  *store.Store
	chunks *chunkstore.Store
	// ReportDamage, unless nil, receives the damage that a call finds and does not fail for.
	ReportDamage func(error)

	mutex sync.Mutex
	// leases is nil after Close.
	leases map[ledger.NodeID]*lease
}

type lease struct {
	pin *store.Pin
	// listedNames holds the files that are known to exist under pin.
	listedNames map[string]bool
	isRenewed   bool
}

// NewSource returns the Source of an open replica. The caller calls ExpireLeases
// periodically, and Close before it changes the replica's closed files.
func NewSource(committed *store.Store, chunks *chunkstore.Store) *Source {
	s := &Source{store: committed, chunks: chunks, leases: map[ledger.NodeID]*lease{}}
	for name, pin := range committed.TakeRestoredPins() {
		restored := &lease{pin: pin, listedNames: map[string]bool{}}
		receiverID, err := strconv.ParseUint(name, 10, 64)
		if err == nil {
			_, err = s.buildInventory(restored)
		}
		if err == nil {
			s.leases[ledger.NodeID(receiverID)] = restored
		} else {
			pin.Release() // The lease may have ended just before a power loss.
		}
	}
	return s
}

// markRenewed also lets the lease outlast one restart of the source.
func (l *lease) markRenewed(receiverID ledger.NodeID) {
	l.isRenewed = true
	_ = l.pin.Persist(strconv.FormatUint(uint64(receiverID), 10)) // A failure at worst repeats a copy.
}

// ExpireLeases ends the leases that were not renewed since the previous call.
func (s *Source) ExpireLeases() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for receiverID, held := range s.leases {
		if !held.isRenewed {
			s.releaseLeaseLocked(receiverID)
		}
		held.isRenewed = false
	}
}

// HasLease reports whether any receiver holds a lease.
func (s *Source) HasLease() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.leases) > 0
}

// ReleaseAllLeases makes each receiver start its copy again.
func (s *Source) ReleaseAllLeases() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for receiverID := range s.leases {
		s.releaseLeaseLocked(receiverID)
	}
}

// Close refuses new leases, and ends those that the next Source cannot restore.
func (s *Source) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for receiverID, held := range s.leases {
		if !held.pin.IsPersistent() {
			s.releaseLeaseLocked(receiverID)
		}
	}
	s.leases = nil
}

// ReleaseLease implements Peer.
func (s *Source) ReleaseLease(_ context.Context, receiverID ledger.NodeID) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseLeaseLocked(receiverID)
	return nil
}

func (s *Source) releaseLeaseLocked(receiverID ledger.NodeID) {
	if held := s.leases[receiverID]; held != nil {
		held.pin.Release()
		delete(s.leases, receiverID)
	}
}

// GetInventory implements Peer.
func (s *Source) GetInventory(_ context.Context, receiverID ledger.NodeID) (Inventory, error) {
	// The lock outlasts the listing, so a missing file is never one that retention removed.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held := s.leases[receiverID]
	switch {
	case s.leases == nil:
		return Inventory{}, errSourceClosed
	case held == nil && len(s.leases) == maxLeaseCount:
		return Inventory{}, fmt.Errorf("start the lease of node %d: %d leases exist", receiverID, maxLeaseCount)
	case held == nil:
		held = &lease{pin: s.store.PinSnapshots(), listedNames: map[string]bool{}}
		s.leases[receiverID] = held
	}
	held.markRenewed(receiverID)
	inventory, err := s.buildInventory(held)
	if err != nil {
		s.releaseLeaseLocked(receiverID)
		return Inventory{}, fmt.Errorf("list snapshot files: %w", err)
	}
	return inventory, nil
}

func (s *Source) buildInventory(held *lease) (Inventory, error) {
	if err := s.store.GetDamage(); err != nil {
		return Inventory{}, err
	}
	listing, err := held.pin.ListFiles()
	if err != nil {
		return Inventory{}, err
	}
	inventory := Inventory{FormatVersion: inventoryFormatVersion, BaseIndex: listing.OldestBaseIndex}
	for _, listed := range listing.Deltas {
		delta := Delta{PreviousIndex: listed.PreviousIndex, Index: listed.Position.Log.Index, Version: listed.Position.LastID.Version, Root: listed.Root}
		if delta.File, err = held.describeFile(listed.Name); err != nil {
			return Inventory{}, err
		}
		inventory.Deltas = append(inventory.Deltas, delta)
	}
	var base store.Base
	if index := slices.IndexFunc(listing.Bases, func(base store.Base) bool { return base.Index == inventory.BaseIndex }); index >= 0 {
		base = listing.Bases[index]
	}
	inventory.BaseFiles = make([]File, len(base.Files))
	for index, listed := range base.Files {
		if inventory.BaseFiles[index], err = held.describeFile(listed.Name); err != nil {
			return Inventory{}, err
		}
	}
	if err := inventory.checkConsistency(); err != nil {
		return Inventory{}, fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	if index := inventory.GetDurableIndex(); index != listing.DurableIndex {
		return Inventory{}, fmt.Errorf("%w: deltas reach log index %d, expected %d", store.ErrDamaged, index, listing.DurableIndex)
	}
	return inventory, nil
}

func (l *lease) describeFile(name string) (File, error) {
	file, err := l.pin.OpenFile(name)
	if err != nil {
		return File{}, err
	}
	info, err := file.Stat()
	if err = errors.Join(err, file.Close()); err != nil {
		return File{}, err
	}
	l.listedNames[name] = true
	return File{Name: name, SizeBytes: info.Size(), ModifiedAt: info.ModTime().UnixNano()}, nil
}

// renewLease returns the pin of a lease that covers the named file.
func (s *Source) renewLease(receiverID ledger.NodeID, name string) (*store.Pin, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held := s.leases[receiverID]
	if held == nil || !held.listedNames[name] {
		return nil, fmt.Errorf("no lease of node %d covers snapshot file %.128q", receiverID, name)
	}
	held.markRenewed(receiverID)
	return held.pin, nil
}

// OpenSnapshotFile implements Peer. It verifies the file first, so that damage
// is found by the replica that must repair it.
func (s *Source) OpenSnapshotFile(_ context.Context, receiverID ledger.NodeID, name string, offset int64) (io.ReadCloser, error) {
	return s.openLeasedFile(receiverID, name, offset, (*store.Pin).VerifyFile)
}

func (s *Source) openLeasedFile(receiverID ledger.NodeID, name string, offset int64, verify func(*store.Pin, string) error) (io.ReadCloser, error) {
	if offset < 0 {
		return nil, fmt.Errorf("open snapshot file %.128q: offset is %d, expected at least 0", name, offset)
	}
	pin, err := s.renewLease(receiverID, name)
	if err != nil {
		return nil, err
	}
	var file vfs.File
	if err = verify(pin, name); err == nil {
		file, err = pin.OpenFile(name)
	}
	if err != nil {
		// If the lease ended meanwhile, a missing file is not damage.
		_, leaseErr := s.renewLease(receiverID, name)
		return nil, cmp.Or(leaseErr, err)
	}
	return struct {
		io.Reader
		io.Closer
	}{io.NewSectionReader(file, offset, math.MaxInt64-offset), file}, nil
}

// OpenChunk implements Peer. It reads a pruned chunk from the archive.
func (s *Source) OpenChunk(ctx context.Context, first ledger.Version) (io.ReadCloser, error) {
	if err := s.checkCopied(first); err != nil {
		return nil, err
	}
	if first < s.chunks.GetFirstLocalVersion() {
		return s.chunks.OpenChunkFile(first)
	}
	return openChunkStream(ctx, s.chunks, first)
}

// checkCopied refuses a version that the receiver can get directly from this node's own source.
func (s *Source) checkCopied(version ledger.Version) error {
	if last := s.chunks.GetLastDeferredVersion(); last != 0 && version <= last {
		return fmt.Errorf("read version %d: this node is still copying the versions through %d", version, last)
	}
	return nil
}

// OpenFrames implements Peer.
func (s *Source) OpenFrames(_ context.Context, first, last ledger.Version) (io.ReadCloser, error) {
	if end := s.chunks.GetLastID().Version; first == 0 || first > last || last > end {
		return nil, fmt.Errorf("read versions %d to %d: the ledger holds 1 to %d", first, last, end)
	}
	if err := s.checkCopied(first); err != nil {
		return nil, err
	}
	return io.NopCloser(&frameStream{chunks: s.chunks, next: first, last: last}), nil
}

// frameStream reads verified frames, from version next through last.
type frameStream struct {
	chunks     *chunkstore.Store
	next, last ledger.Version
	// unread is a part of buffer. New memory for each read would make the
	// collector of a node that serves clients run several times a second.
	buffer, unread []byte
}

func (s *frameStream) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		if s.next > s.last {
			return 0, io.EOF
		}
		if err := s.readNextFrames(); err != nil {
			return 0, fmt.Errorf("read frames from version %d: %w", s.next, err)
		}
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

func (s *frameStream) readNextFrames() error {
	s.chunks.PrefetchFrames(s.next, 2*transferBytes)
	frames, err := s.chunks.ReadFramesInto(s.buffer, s.next, transferBytes)
	if err != nil {
		return err
	}
	name, isSealed := s.chunks.FindSealedChunk(s.next)
	end := 0
	for ; end < len(frames) && s.next <= s.last; s.next++ {
		frameBytes, err := ledger.GetFrameSize(frames[end:])
		if err != nil {
			return err
		}
		end += frameBytes
	}
	if isSealed && s.next > name.LastVersion {
		s.chunks.EvictChunk(name.FirstVersion)
	}
	s.buffer, s.unread = frames, frames[:end]
	return nil
}
