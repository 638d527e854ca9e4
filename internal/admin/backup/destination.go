package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/ledger"
)

// destinationListing is what the destination held when the run began.
type destinationListing struct {
	lastRun          archive.BackupRun
	snapshotVersions []ledger.Version
	tails            []archive.Tail
	chunks           []archive.StoredChunk
}

// getLastVersion returns a version that the ledger had reached when the objects were written.
func (l *destinationListing) getLastVersion() ledger.Version {
	last := l.lastRun.LastVersion
	for _, tail := range l.tails {
		last = max(last, tail.LastVersion)
	}
	for _, chunk := range l.chunks {
		// Only the next record seals a chunk.
		last = max(last, chunk.Name.LastVersion+1)
	}
	return last
}

// openDestination writes no record unless the destination holds a prefix of the cluster's history.
func (c *copier) openDestination(ctx context.Context, isGenesisTrusted bool) error {
	c.destination = archive.Destination{Archive: archive.New(archive.ConfirmUnreadable(c.options.Bucket), c.plan.Genesis.LedgerID), ReportRepair: c.reportRepair}
	if isArchive, err := c.destination.IsWrittenByNodes(ctx); err != nil {
		return err
	} else if isArchive {
		return errors.New("the location is this cluster's archive; a backup needs a location of its own")
	}
	if err := c.destination.RepairDescription(ctx, c.plan.Genesis, isGenesisTrusted); err != nil {
		return err
	}
	if err := c.listDestination(ctx); err != nil {
		return err
	}
	err := c.checkPrefix(ctx)
	if errors.Is(err, archive.ErrOtherHistory) {
		return fmt.Errorf("%w; the cluster has lost records, or was deployed again: keep this location, which restores them, and back up to a new one", err)
	}
	return err
}

// upgradeDestination precedes the first object from after a finalize step. The previous release fails at such a record
// even if it restores an earlier version of the same chunk, and that restore is the only way back from an upgrade.
func (c *copier) upgradeDestination(ctx context.Context) error {
	version := c.plan.ClusterVersion
	if version == c.plan.Genesis.GetClusterVersion() {
		return nil
	}
	if isUpgraded, err := c.destination.IsUpgraded(ctx, version); err != nil || isUpgraded {
		return err
	}
	if c.listing.getLastVersion() != 0 && !c.options.UpgradeLocation {
		return fmt.Errorf("the cluster was upgraded to version %d, and this run would keep the previous release from restoring the backups in the location; "+
			"back up to a new location, or give that up with --upgrade-location", version)
	}
	return c.destination.MarkUpgraded(ctx, version)
}

func (c *copier) listDestination(ctx context.Context) (err error) {
	if c.listing.lastRun, err = c.destination.ReadLastRun(ctx); err != nil {
		return err
	}
	if c.listing.snapshotVersions, err = c.destination.ListSnapshots(ctx); err != nil {
		return err
	}
	if c.listing.tails, err = c.destination.ListTails(ctx); err != nil {
		return err
	}
	for chunk, err := range c.destination.IterateChunks(ctx, 0) {
		if err != nil {
			return err
		}
		c.listing.chunks = append(c.listing.chunks, chunk)
	}
	return nil
}

func (c *copier) checkPrefix(ctx context.Context) error {
	if err := c.checkReached(ctx, c.listing.getLastVersion()); err != nil {
		return err
	}
	for _, tail := range c.listing.tails {
		copies := ledgercopy.Reader{Genesis: c.plan.Genesis, Copies: []ledgercopy.Chunk{ledgercopy.NewTailCopy(ctx, c.destination.Archive, tail)}}
		header, err := copies.Copies[0].ReadHeader(c.plan.Genesis)
		if ledgercopy.IsDamage(err) {
			continue
		}
		var end ledgercopy.ChunkEnd
		if err == nil {
			end, err = copies.ReadChunk(ctx, &header, math.MaxUint64, nil)
		}
		if err == nil {
			tree := &end.Builder.GetNextHeader().Tree
			err = c.compareRoot(ctx, ledger.Checkpoint{Version: tree.GetSize(), Root: tree.GetRootHash()})
		}
		if err != nil {
			return fmt.Errorf("object %q: %w", tail.ObjectName, err)
		}
	}
	return c.destination.CheckHistory(ctx, c.plan.Genesis, func(stored ledger.Checkpoint) error { return c.compareRoot(ctx, stored) })
}

// checkReached renews the plan if it ends before version, which a concurrent backup may have copied since.
func (c *copier) checkReached(ctx context.Context, version ledger.Version) error {
	if version > c.plan.LastVersion {
		if err := c.requestPlan(ctx); err != nil {
			return err
		}
	}
	if version > c.plan.LastVersion {
		return fmt.Errorf("%w: the location reaches version %d, and the cluster only %d", archive.ErrOtherHistory, version, c.plan.LastVersion)
	}
	return nil
}

// compareRoot only decides between a refusal and a repair. Signatures authenticate what is kept.
func (c *copier) compareRoot(ctx context.Context, stored ledger.Checkpoint) error {
	if err := c.checkReached(ctx, stored.Version); err != nil || stored.Version < c.plan.Genesis.GetFirstAvailableVersion() {
		return err
	}
	var status cluster.Status
	if err := c.source.TryNodes(ctx, func() error {
		page, err := c.source.ReadPage(ctx, fmt.Sprintf("/v1/status?root_at=%d", stored.Version))
		if err == nil {
			err = json.Unmarshal(page, &status)
		}
		if err == nil && status.RootVersion != stored.Version {
			err = fmt.Errorf("node %d cannot read version %d, from its disk or its archive", status.NodeID, stored.Version)
		}
		return err
	}); err != nil {
		return fmt.Errorf("compare with the cluster: %w", err)
	}
	if status.Root != stored.Root.String() {
		return fmt.Errorf("%w: the root of version %d is %s, and on node %d it is %.64q", archive.ErrOtherHistory, stored.Version, stored.Root, status.NodeID, status.Root)
	}
	return nil
}
