package ledger

import (
	"encoding/hex"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
)

// CutsKey is the system key whose value is a CutChange. Only RetentionPrincipal writes it, as the only write of its transaction.
const CutsKey = SystemKeyPrefix + "cuts"

// Cut removes every key that begins with Prefix and whose last put is at or below Through. Such a put has expired.
// No version of a cut ever decreases, and a cut outlasts its RetentionPolicy.
type Cut struct {
	Prefix string `json:"prefix"`
	// Since is the version that set the first policy of Prefix. The cut has removed no put through it.
	Since   Version `json:"since"`
	Through Version `json:"through"`
	// Dropped follows Through. A store keeps the expired puts above it, for scans that began before the cut.
	// A write may have PreviousVersion 0 in place of a put that is at or below both Dropped and the tombstone horizon.
	Dropped Version `json:"dropped"`
	// DropTime is when Dropped reaches Through at the latest.
	DropTime Timestamp `json:"drop_time"`
}

// Cuts holds at most one Cut per prefix, in ascending order. Their prefixes may overlap.
type Cuts []Cut

func (c *Cut) matchesKey(key []byte) bool {
	return len(key) >= len(c.Prefix) && string(key[:len(c.Prefix)]) == c.Prefix
}

// GetExpiredVersion returns the version through which the puts of key have expired, or 0.
func (c Cuts) GetExpiredVersion(key []byte) (version Version) {
	for index := range c {
		if c[index].matchesKey(key) {
			version = max(version, c[index].Through)
		}
	}
	return version
}

// IsExpired reports whether a put of key at version has expired. It is false for version 0.
func (c Cuts) IsExpired(key []byte, version Version) bool {
	return len(c) > 0 && version != 0 && version <= c.GetExpiredVersion(key)
}

// IsDropped reports whether a write of key at version is at or below the Dropped of its cut.
func (c Cuts) IsDropped(key []byte, version Version) bool {
	return slices.ContainsFunc(c, func(cut Cut) bool { return version <= cut.Dropped && cut.matchesKey(key) })
}

// GetCut returns the cut of exactly prefix, or the zero value.
func (c Cuts) GetCut(prefix string) Cut {
	if index := slices.IndexFunc(c, func(cut Cut) bool { return cut.Prefix == prefix }); index >= 0 {
		return c[index]
	}
	return Cut{}
}

// SelectOverlapping returns the cuts that can remove a key that begins with prefix.
func (c Cuts) SelectOverlapping(prefix string) (selected Cuts) {
	for _, cut := range c {
		if OverlapsPrefix(cut.Prefix, prefix) {
			selected = append(selected, cut)
		}
	}
	return selected
}

// CutChange is a value of CutsKey: all cuts, and what their change has removed.
type CutChange struct {
	Cuts Cuts
	// RemovedDigest is the sum of the entry hashes of the RemovedCount keys that this record removes.
	// It lets a replay maintain the StateDigest without holding the state.
	RemovedDigest StateDigest
	RemovedCount  uint64
}

type storedCutChange struct {
	FormatVersion int    `json:"format_version"`
	Cuts          Cuts   `json:"cuts"`
	RemovedDigest string `json:"removed_digest"`
	RemovedCount  uint64 `json:"removed_count"`
}

// Encode returns the value of CutsKey.
func (c *CutChange) Encode() []byte {
	value, err := json.Marshal(storedCutChange{retentionFormatVersion, c.Cuts, c.RemovedDigest.String(), c.RemovedCount})
	if err != nil {
		panic(fmt.Sprintf("encode %d cuts of validated prefixes: %v", len(c.Cuts), err))
	}
	return value
}

// DecodeCutChange parses and validates the value that the record of version wrote to CutsKey.
func DecodeCutChange(value []byte, version Version) (CutChange, error) {
	var stored storedCutChange
	if err := json.Unmarshal(value, &stored, json.RejectUnknownMembers(true)); err != nil {
		return CutChange{}, fmt.Errorf("decode the cuts: %w", err)
	} else if stored.FormatVersion != retentionFormatVersion {
		return CutChange{}, fmt.Errorf("decode the cuts: format_version is %d, this release supports %d", stored.FormatVersion, retentionFormatVersion)
	}
	digest, err := hex.DecodeString(stored.RemovedDigest)
	if err != nil || len(digest) != len(StateDigest{}) {
		return CutChange{}, fmt.Errorf("decode the cuts: removed_digest is %.80q, expected 64 hexadecimal digits", stored.RemovedDigest)
	}
	previousPrefix := ""
	for _, cut := range stored.Cuts {
		if cut.Prefix <= previousPrefix || !utf8.ValidString(cut.Prefix) {
			return CutChange{}, fmt.Errorf("decode the cuts: prefix is %.40q, expected UTF-8 above %.40q", cut.Prefix, previousPrefix)
		} else if cut.Since >= cut.Through || cut.Dropped > cut.Through || cut.Through >= version {
			return CutChange{}, fmt.Errorf("decode the cuts: prefix %.40q has since=%d dropped=%d through=%d, expected since < through, dropped <= through < %d",
				cut.Prefix, cut.Since, cut.Dropped, cut.Through, version)
		}
		previousPrefix = cut.Prefix
	}
	return CutChange{Cuts: stored.Cuts, RemovedDigest: StateDigest(digest), RemovedCount: stored.RemovedCount}, nil
}
