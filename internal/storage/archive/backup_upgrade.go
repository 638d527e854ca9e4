package archive

import (
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// getUpgradeMarkerName names an empty object in the backup of a ledger that was upgraded to version.
func getUpgradeMarkerName(version ledger.ClusterVersion) string {
	return fmt.Sprintf("cluster-version-%d", version)
}

// IsUpgraded reports whether the location may already hold objects of version, which an earlier release cannot restore.
func (d Destination) IsUpgraded(ctx context.Context, version ledger.ClusterVersion) (bool, error) {
	names := []string{getUpgradeMarkerName(version)}
	if version == ledger.ClusterVersion2 {
		// Release 0.2.0 wrote no marker beside this one.
		names = append(names, LayoutMarkerName)
	}
	for _, name := range names {
		if err := RetryRequest(ctx, func() error {
			_, err := d.Bucket.GetObjectSize(ctx, d.GetObjectName(name))
			return err
		}); !errors.Is(err, objectstore.ErrNotFound) {
			return err == nil, err
		}
	}
	return false, nil
}

// MarkUpgraded makes IsUpgraded report true for version.
func (d Destination) MarkUpgraded(ctx context.Context, version ledger.ClusterVersion) error {
	return d.createVerifiedObject(ctx, d.GetObjectName(getUpgradeMarkerName(version)), nil)
}
