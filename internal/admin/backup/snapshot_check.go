package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/ledger"
)

// snapshotFileKey identifies the object of a snapshot file.
type snapshotFileKey struct {
	generation ledger.Version
	hash       ledger.Hash
	sizeBytes  int64
}

func getFileKey(file archive.SnapshotFile) snapshotFileKey {
	return snapshotFileKey{file.Generation, file.SHA256, file.SizeBytes}
}

// findPreviousSnapshot returns the newest readable description, whose intact files a new snapshot may use.
func (c *copier) findPreviousSnapshot(ctx context.Context) (archive.Snapshot, error) {
	for _, version := range slices.Backward(c.listing.snapshotVersions) {
		if stored, err := c.destination.ReadSnapshot(ctx, version); !ledgercopy.IsDamage(err) {
			return stored, err
		}
	}
	return archive.Snapshot{}, nil
}

// isSnapshotStored reports whether the destination has the plan's snapshot intact, from any node.
func (c *copier) isSnapshotStored(ctx context.Context) (bool, error) {
	version := c.plan.Snapshot.GetVersion()
	c.listing.snapshotVersions = slices.DeleteFunc(c.listing.snapshotVersions, func(listed ledger.Version) bool { return listed == version })
	if version == 0 {
		return true, nil
	}
	return c.checkSnapshot(ctx, version)
}

// checkSnapshotsFrom handles the listed snapshots from version first on, each once.
func (c *copier) checkSnapshotsFrom(ctx context.Context, first ledger.Version, readsContent bool) error {
	count, _ := slices.BinarySearch(c.listing.snapshotVersions, first)
	versions := c.listing.snapshotVersions[count:]
	if c.listing.snapshotVersions = c.listing.snapshotVersions[:count]; !readsContent {
		c.result.UnreadSnapshotCount += len(versions)
		return nil
	}
	for _, version := range versions {
		if _, err := c.checkSnapshot(ctx, version); err != nil {
			return err
		}
	}
	return nil
}

// checkSnapshot withdraws a damaged snapshot, so that it does not count among the kept ones.
func (c *copier) checkSnapshot(ctx context.Context, version ledger.Version) (isIntact bool, err error) {
	stored, err := c.destination.ReadSnapshot(ctx, version)
	for index := 0; err == nil && index < len(stored.Files); index++ {
		err = c.checkSnapshotFile(ctx, stored.Files[index])
	}
	if err == nil && version == c.plan.Snapshot.GetVersion() {
		err = c.checkCurrentSnapshot(ctx, stored)
	}
	if ledgercopy.IsDamage(err) {
		return false, c.destination.QuarantineSnapshot(ctx, version, err)
	}
	return err == nil, err
}

// checkCurrentSnapshot adds a statement to an intact snapshot that release 0.1.0 wrote, or whose signers have left.
func (c *copier) checkCurrentSnapshot(ctx context.Context, stored archive.Snapshot) (err error) {
	// Flush points that only refusals separate have one version.
	expected := c.plan.Snapshot.Manifest
	if expected.LogIndex = stored.Manifest.LogIndex; stored.Manifest != expected {
		return fmt.Errorf("%w: the manifest differs from that of node %d", archive.ErrDamaged, c.plan.Snapshot.NodeID)
	}
	if stored, err = c.destination.SelectStatement(ctx, stored, c.verifier); err != nil {
		return err
	}
	if _, err := stored.OpenStatement(c.verifier); err == nil {
		return c.checkSnapshotState(ctx, stored)
	}
	if stored.Statement, err = requestStatement(ctx, c.source, c.plan.Snapshot, c.verifier); err != nil {
		return fmt.Errorf("have the voters sign the stored snapshot of version %d: %w", stored.GetVersion(), err)
	}
	if err := c.checkSnapshotState(ctx, stored); err != nil {
		return err
	}
	return c.destination.AddStatement(ctx, stored)
}

func (c *copier) checkSnapshotState(ctx context.Context, stored archive.Snapshot) error {
	return c.destination.VerifySnapshotState(ctx, stored, c.plan.Genesis, c.verifier, nil)
}

// checkSnapshotFile reads each object once per run, and moves a damaged one away.
func (c *copier) checkSnapshotFile(ctx context.Context, file archive.SnapshotFile) error {
	if c.verifiedFiles[getFileKey(file)] {
		return nil
	}
	err := c.destination.VerifySnapshotFile(ctx, file, nil)
	if ledgercopy.IsDamage(err) {
		// The file is gone for good, so the result is no read error that QuarantineSnapshot would confirm.
		return cmp.Or(c.destination.QuarantineSnapshotFile(ctx, file, err), fmt.Errorf("%w: file %.128q: %s", archive.ErrDamaged, file.Name, err.Error()))
	}
	c.verifiedFiles[getFileKey(file)] = err == nil
	c.result.VerifiedBytes += file.SizeBytes
	return err
}
