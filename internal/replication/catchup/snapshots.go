package catchup

import (
	"cmp"
	"context"
	"errors"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
	"hubbard.example/ledgerkv/internal/storage/store"
)

// onlineCacheBytes is for reading a base while the open store uses the memory budget.
const onlineCacheBytes = 8 << 20

// errBaseExpired ends the work on a base that retention has removed meanwhile.
var errBaseExpired = errors.New("base has expired")

// RepairSnapshots replaces the damaged or missing snapshot files of committed,
// which may be in use. It returns ErrNoSource if no peer retains the same flush
// points now, and store.ErrDamaged if the damage extends to the store itself.
func RepairSnapshots(ctx context.Context, committed *store.Store, options Options, verifyThrottle pacing.Throttle) error {
	options.Store.CacheBytes, options.Store.ReserveCache = onlineCacheBytes, nil
	r := newReceiver(options)
	r.committed = committed
	if len(options.Peers) == 0 {
		// The only member derives its manifests. Any other damaged file has to expire.
		if err := cmp.Or(committed.RemoveSpareDeltas(), committed.RepairManifests()); err != nil {
			return err
		}
		return committed.VerifySnapshotFiles(verifyThrottle)
	}
	err := tryPeers(ctx, options.Peers, func(peer Peer) error { return (&session{receiver: r, peer: peer}).repairSnapshots(ctx) })
	if err == nil {
		err = cmp.Or(r.staging.removeAll(), committed.RemoveSpareDeltas(), committed.RepairManifests())
	}
	if err != nil {
		return err
	}
	return committed.VerifyTables(verifyThrottle)
}

func (s *session) repairSnapshots(ctx context.Context) error {
	retention, durableIndex := s.committed.GetRetention(), s.committed.GetDurableIndex()
	inventory, err := s.getInventory(ctx)
	if err != nil {
		return err
	}
	defer s.releaseLease(ctx)
	baseIndex := max(retention.OldestBase.Index, cluster.GenesisPosition.Index)
	if inventory.BaseIndex != baseIndex || inventory.GetDurableIndex() < durableIndex {
		return newPeerError("it retains log indexes %d to %d, expected %d to %d", inventory.BaseIndex, inventory.GetDurableIndex(), baseIndex, durableIndex)
	}
	if err := s.staging.resetAssembly(); err != nil {
		return err
	}
	for _, delta := range inventory.selectDeltasAfter(baseIndex) {
		if delta.Index > durableIndex {
			break
		}
		path, err := s.obtainDelta(ctx, delta)
		if err == nil && path != s.staging.getRetainedPath(delta.Name) {
			err = s.committed.ReplaceDelta(delta.Index, path)
		}
		if err != nil {
			return err
		}
	}
	if retention.NewestBase != retention.OldestBase {
		// No peer offers this base yet, and the oldest one covers its snapshot points until one does.
		index := retention.NewestBase.Index
		if err := s.repairBase(ctx, index, func() error { return s.committed.RemoveBase(index) }); err != nil {
			return err
		}
	}
	if len(inventory.BaseFiles) == 0 {
		return nil
	}
	return s.repairBase(ctx, baseIndex, func() error {
		if err := s.downloadBase(ctx, inventory); err != nil {
			return err
		}
		return s.committed.ReplaceBase(baseIndex, s.staging.getAssemblyPath(snapshot.FormatBaseName(baseIndex)))
	})
}

// repairBase calls replace if the base at index is invalid. Under load, a large
// base expires before it is read or copied, which ends the work.
func (s *session) repairBase(ctx context.Context, index cluster.LogIndex, replace func() error) error {
	s.checkProgress = func() error {
		if s.committed.GetRetention().OldestBase.Index > index {
			return errBaseExpired
		}
		return nil
	}
	defer func() { s.checkProgress = nil }()
	err := s.verifyRetainedBase(ctx, index)
	if isInvalidFile(err) {
		err = replace()
	}
	if errors.Is(err, errBaseExpired) {
		return nil
	}
	return err
}
