package ledger

import (
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/codec"
)

// ClusterVersion selects the formats and the behaviour that all replicas share.
// A ledger starts at the format version of its genesis record, and only a
// KindUpgrade record raises it.
type ClusterVersion uint8

// The cluster versions.
const (
	// ClusterVersion1 is that of release 0.1.0.
	ClusterVersion1 ClusterVersion = 1
	// ClusterVersion2 is that of release 0.2.0.
	ClusterVersion2 ClusterVersion = 2
	// ClusterVersion3 is that of release 0.3.0.
	ClusterVersion3 ClusterVersion = 3

	// MinServedClusterVersion is the lowest at which this build joins a running cluster. It still reads the data of lower ones.
	MinServedClusterVersion = ClusterVersion2
	// MaxClusterVersion is the highest that this build supports.
	MaxClusterVersion = ClusterVersion3
)

// ErrInvalidUpgrade reports an upgrade record that is malformed or does not raise the cluster version.
var ErrInvalidUpgrade = errors.New("invalid upgrade record")

// GetClusterVersion returns the cluster version at which the ledger starts.
func (g *Genesis) GetClusterVersion() ClusterVersion {
	return max(ClusterVersion(g.FormatVersion), ClusterVersion1)
}

// Upgrade is the payload of a KindUpgrade record.
type Upgrade struct {
	// ClusterVersion applies to every later record.
	ClusterVersion ClusterVersion
	// Principal finalized the upgrade. It is empty in an insecure cluster.
	Principal string
}

// AppendPayload appends the payload of the upgrade's record.
func (u Upgrade) AppendPayload(buffer []byte) []byte {
	return codec.AppendBytes(append(buffer, byte(u.ClusterVersion)), u.Principal)
}

// DecodeUpgrade decodes the payload of a KindUpgrade record in a ledger that is at
// the cluster version active. An error wraps ErrUnsupportedFormat or ErrInvalidUpgrade.
func DecodeUpgrade(active ClusterVersion, payload []byte) (Upgrade, error) {
	decoder := codec.NewDecoder(payload)
	// The version is checked first because a newer one may have other fields.
	upgrade := Upgrade{ClusterVersion: ClusterVersion(decoder.ReadUint8())}
	if upgrade.ClusterVersion > MaxClusterVersion {
		return Upgrade{}, fmt.Errorf("%w: cluster version is %d, this release supports at most %d", ErrUnsupportedFormat, upgrade.ClusterVersion, MaxClusterVersion)
	}
	upgrade.Principal = string(decoder.ReadBytes())
	if err := decoder.Finish(); err != nil {
		return Upgrade{}, fmt.Errorf("%w: %w", ErrInvalidUpgrade, err)
	}
	if upgrade.ClusterVersion <= active {
		return Upgrade{}, fmt.Errorf("%w: cluster version is %d, expected more than %d", ErrInvalidUpgrade, upgrade.ClusterVersion, active)
	}
	return upgrade, nil
}

// ApplyRecord advances v, the cluster version before record, to the one after it.
func (v *ClusterVersion) ApplyRecord(record *Record) error {
	if record.Kind != KindUpgrade {
		return nil
	}
	upgrade, err := DecodeUpgrade(*v, record.Payload)
	if err == nil {
		*v = upgrade.ClusterVersion
	}
	return err
}
