package membership

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// HeldVersionsKey is the system key whose value is the encoded HeldVersions. It exists from ledger.ClusterVersion3 on.
	HeldVersionsKey = ledger.SystemKeyPrefix + "held-versions"
	// HeldVersionsPrincipal writes HeldVersionsKey.
	HeldVersionsPrincipal = "(held-versions)"
	// NoHeldVersion is the first held version of a member that holds nothing.
	NoHeldVersion ledger.Version = math.MaxUint64

	// A declaration is raised by at least minRaisedVersionCount versions, and by 1/raiseDivisor of the versions that the
	// member still holds. The first bound keeps the records of declarations from causing further declarations.
	minRaisedVersionCount = 1024
	raiseDivisor          = 4
)

// HeldVersions maps each member to its declaration, which is the first version that it may have in any file.
// It bounds what the removal of a member that does not answer can lose.
//
// Invariant: a member lowers its declaration before it copies an earlier version, and raises it only after pruning.
type HeldVersions map[ledger.NodeID]ledger.Version

// DecodeHeldVersions parses what Encode wrote.
func DecodeHeldVersions(value []byte) (held HeldVersions, _ error) {
	if err := json.Unmarshal(value, &held); err != nil {
		return nil, fmt.Errorf("decode held versions: %w", err)
	}
	return held, nil
}

// Encode returns a JSON object.
func (h HeldVersions) Encode() []byte {
	value, _ := json.Marshal(h) // A map of integers always has an encoding.
	return value
}

// GetFirstVersion returns the declaration of member id. Without one, a voter may hold the whole
// ledger, which starts at firstAvailable, and a learner has not yet copied anything.
func (h HeldVersions) GetFirstVersion(current *ledger.Membership, id ledger.NodeID, firstAvailable ledger.Version) ledger.Version {
	if current.IsRetired(id) {
		return NoHeldVersion
	} else if first, isDeclared := h[id]; isDeclared {
		return max(first, firstAvailable)
	} else if node, _ := current.GetNode(id); node.IsLearner {
		return NoHeldVersion
	}
	return firstAvailable
}

// AddDeclaration returns a copy in which member id declares first, and which omits the members that current has removed.
func (h HeldVersions) AddDeclaration(current *ledger.Membership, id ledger.NodeID, first ledger.Version) HeldVersions {
	next := HeldVersions{}
	maps.Copy(next, h)
	next[id] = first
	maps.DeleteFunc(next, func(id ledger.NodeID, _ ledger.Version) bool { return current.IsRetired(id) })
	return next
}

// ShouldRaise reports whether a member that holds the versions first through last has pruned enough since declared to justify a record.
func ShouldRaise(declared, first, last ledger.Version) bool {
	return first > declared && first-declared >= max(minRaisedVersionCount, (max(last, first)-first)/raiseDivisor)
}
