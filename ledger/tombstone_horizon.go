package ledger

import (
	"encoding/json"
	"fmt"
)

const (
	// DeletionIndexKey is the system key whose JSON value describes the index of expired
	// deletes, and holds the tombstone horizon. It exists from ClusterVersion2 on.
	DeletionIndexKey = SystemKeyPrefix + "deletion-index"
	// ExpiryPrincipal writes DeletionIndexKey.
	ExpiryPrincipal = "(expiry)"
)

// DecodeTombstoneHorizon returns the horizon in value, which the record of version wrote to
// DeletionIndexKey. A later write may have PreviousVersion 0 in place of a delete at or below it.
func DecodeTombstoneHorizon(value []byte, version Version) (Version, error) {
	var manifest struct {
		Horizon Version `json:"horizon"`
	}
	if err := json.Unmarshal(value, &manifest); err != nil {
		return 0, fmt.Errorf("parse the tombstone horizon: %w", err)
	}
	if manifest.Horizon >= version {
		return 0, fmt.Errorf("tombstone horizon is %d, expected less than %d", manifest.Horizon, version)
	}
	return manifest.Horizon, nil
}

// IsIndexed reports whether the deletion index lists the write. It lists each write whose row can leave a
// store without a successor, and each write of CutsKey, so that a read finds the cuts of any version with one lookup.
func (w *Write) IsIndexed() bool {
	return w.Delete || w.Expires || string(w.Key) == CutsKey
}
