package archive

import (
	"context"
	"errors"

	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

// upgradeMarkerName is an empty object in the backup of a ledger that began at cluster version 1.
const upgradeMarkerName = "cluster-version-2"

// IsUpgraded reports whether a backup has given up that release 0.1.0 can restore and continue the location.
func (d Destination) IsUpgraded(ctx context.Context) (bool, error) {
	for _, name := range []string{upgradeMarkerName, layoutMarkerName} {
		if err := retryRequest(ctx, func() error {
			_, err := d.bucket.GetObjectSize(ctx, d.getName(name))
			return err
		}); !errors.Is(err, objectstore.ErrNotFound) {
			return err == nil, err
		}
	}
	return false, nil
}

// MarkUpgraded makes IsUpgraded report true.
func (d Destination) MarkUpgraded(ctx context.Context) error {
	return d.createVerifiedObject(ctx, d.getName(upgradeMarkerName), nil)
}
