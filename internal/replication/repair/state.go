// Package repair decides what a node does after its replica has stopped, and from which source it may rebuild a damaged store.
// It performs no I/O and reads no clock. The supervisors of the server and of the simulator carry out its decisions.
//
// Invariants:
//  1. Recorded damage ends only with a rebuild or, for a digest mismatch, with the confirmation of a majority.
//  2. The node's own snapshot files repeat a wrong state, so a digest mismatch is never rebuilt from them.
//  3. A node with other voters uses its own files only if its peers lag, and only for damage that has supplied no row.
package repair

import (
	"strings"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// DamageKind tells what is known about a damaged store. The marker stores its values.
type DamageKind string

const (
	// KindRejectedBlock is a block that failed its checks before any of its rows was used.
	KindRejectedBlock DamageKind = "rejected_block"
	// KindDigestMismatch is well-formed rows that differ from the state digest. The cause may
	// be a committed record, so the node compares its rows with the voters' before it rebuilds.
	KindDigestMismatch DamageKind = "digest_mismatch"
	// KindSuspectState is any other damage that has followed a digest mismatch.
	KindSuspectState DamageKind = "suspect_state"
	// KindUnclassified is all other damage. It may be a wrong state.
	KindUnclassified DamageKind = "unclassified"
)

// Damage is the recorded damage of a store.
type Damage struct {
	Kind DamageKind `json:"kind"`
	// Reason is the message of the error.
	Reason string `json:"reason"`
}

// State is what a node knows about its store. The zero value is a trusted store. Its pointers' targets are immutable.
type State struct {
	// Damage, until a rebuild, keeps the replica from evaluating or answering. It still votes.
	Damage *Damage
	// UnconfirmedSourceID has the same effect until the voters confirm the files that were copied from that peer. It is 0 for several peers.
	UnconfirmedSourceID *ledger.NodeID
	// LocalRebuildRetryAt is zero unless the node's own files have failed to repair Damage.
	LocalRebuildRetryAt time.Time
	// HasSnapshotDamage does not affect service.
	HasSnapshotDamage bool
	// IsDiverged is set once the node refuses service because its ledger differs from the cluster's.
	IsDiverged bool
	// IsClosedForRepair is unset while the replica opens, after which it may confirm a peer's copy.
	IsClosedForRepair bool
}

// HasDamage reports whether the recorded damage is of kind.
func (s State) HasDamage(kind DamageKind) bool {
	return s.Damage != nil && s.Damage.Kind == kind
}

// DecideDamage returns the damage to record after fault, or nil if the recorded damage stays.
// Only a digest mismatch is replaced, because the voters could otherwise clear it together with the later damage.
func DecideDamage(state State, fault Fault) *Damage {
	damage := &Damage{Kind: KindUnclassified, Reason: fault.Reason}
	switch {
	case state.Damage != nil && !state.HasDamage(KindDigestMismatch):
		return nil
	case fault.IsDigestMismatch:
		damage.Kind = KindDigestMismatch
	case state.Damage != nil:
		damage.Kind = KindSuspectState
	case fault.IsRejectedBlock:
		damage.Kind = KindRejectedBlock
	}
	return damage
}

// IsLocalRebuildDue reports whether the only voter may rebuild its store from its own files at now.
func (s State) IsLocalRebuildDue(now time.Time) bool {
	return !s.HasDamage(KindDigestMismatch) && now.After(s.LocalRebuildRetryAt)
}

// PrefersLocalRebuild reports whether a rebuild at now would start with the node's own files, as that of the only voter does.
func (s State) PrefersLocalRebuild(hasOtherVoter bool, now time.Time) bool {
	return !hasOtherVoter && s.IsLocalRebuildDue(now)
}

// CanRebuildLocally is PrefersLocalRebuild for a store that is damaged.
func (s State) CanRebuildLocally(hasOtherVoter bool, now time.Time) bool {
	return s.Damage != nil && s.PrefersLocalRebuild(hasOtherVoter, now)
}

// CanRepairRejectedBlockLocally reports whether the recorded damage is a rejected block, and a local rebuild is due at now.
func (s State) CanRepairRejectedBlockLocally(now time.Time) bool {
	return s.HasDamage(KindRejectedBlock) && s.IsLocalRebuildDue(now)
}

// CanFallBackToLocalRebuild reports whether a node whose peers lag may use its own files, since such a peer may never become a source.
// The only known damage must be a rejected block, or fault itself if that keeps the replica from opening.
func (s State) CanFallBackToLocalRebuild(fault Fault, now time.Time) bool {
	isSameKind := fault.IsRebuildDue || fault.IsRejectedBlock || fault.IsTableError && !fault.HasOpenedReplica
	if isSameKind && s.CanRepairRejectedBlockLocally(now) {
		return true
	}
	return !fault.HasOpenedReplica && s.IsLocalRebuildDue(now) && !s.HasDamage(KindSuspectState) && s.isRepeatedBy(fault)
}

// isRepeatedBy reports whether fault is the recorded error, possibly wrapped. Across a restart only the message identifies
// an error. It is compared with another message and never interpreted, so a change of wording can only forbid a local rebuild.
func (s State) isRepeatedBy(fault Fault) bool {
	return s.Damage != nil && s.Damage.Reason != "" && strings.Contains(fault.Reason, s.Damage.Reason)
}
