package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/ledger"
)

// An upgrade is finalized in three steps:
//
//  1. The leader checks that every member is up and supports the target version.
//     A refusal at this step changes nothing.
//  2. It raises its minimum cluster version. The network passes that minimum to
//     each peer ahead of any later entry, and refuses a peer that is too old.
//  3. A leader whose minimum is above the active version proposes the upgrade
//     record, once every member is connected and supports it, and its own store
//     is prepared. Each member prepares its store from step 2 on, while it serves.
//
// Step 3 needs no request, so a later leader completes an interrupted upgrade.

// errUnheardVoter makes a refusal uncertain. A voter that has not answered in this term may
// have run step 2 as an earlier leader, which no log entry shows.
var errUnheardVoter = errors.New("a voter has not answered since the last election, and completes any finalize step that it had begun when it returns")

func newRefusalError(refusal membership.Refusal) error {
	if refusal.IsUncertain {
		return fmt.Errorf("%w: %s", cluster.ErrUnavailable, refusal.Reason)
	}
	return fmt.Errorf("%w: %s", membership.ErrRefused, refusal.Reason)
}

func (r *Replica) getMemberBuild(id ledger.NodeID) cluster.Build {
	if id == r.nodeID {
		return r.options.Build
	}
	return r.options.GetPeerBuild(id)
}

// decideUpgradeRequest runs steps 1 and 2.
func (r *Replica) decideUpgradeRequest(caughtUpIDs []ledger.NodeID, hasCheckEnded bool) {
	state, request := &r.coordinator, r.coordinator.request
	err := membership.CheckUpgrade(r.verifier.GetMembership(), request.ClusterVersion, func(id ledger.NodeID) cluster.Build {
		// A paused or cut-off member still counts as connected.
		if !slices.Contains(caughtUpIDs, id) {
			return cluster.Build{}
		}
		return r.getMemberBuild(id)
	})
	if err != nil && !hasCheckEnded {
		return
	}
	state.request, state.checkEndsAt = nil, time.Time{}
	switch {
	case r.hasUpgradeBegun(request.ClusterVersion):
	case err != nil && r.consensus.HasUnheardVoter():
		r.refuseChange(request, fmt.Errorf("%w; %w", err, errUnheardVoter))
	case err != nil:
		r.refuseChange(request, err)
	default:
		state.acceptedUpgrade = ledger.Upgrade{ClusterVersion: request.ClusterVersion, Principal: request.Principal}
		r.options.Scheduler.Schedule(stage.Maintenance, func() stage.Event {
			err := r.options.MinVersion.RaiseMinClusterVersion(request.ClusterVersion)
			// An event starts a round even without an error.
			return func() error { return err }
		})
	}
}

func (r *Replica) hasUpgradeBegun(target ledger.ClusterVersion) bool {
	return target <= max(r.coordinator.acceptedUpgrade.ClusterVersion, r.options.MinVersion.GetMinClusterVersion())
}

// advanceUpgrade runs step 3 on a leader with an active sequencer.
func (r *Replica) advanceUpgrade() {
	target := r.options.MinVersion.GetMinClusterVersion()
	if target > r.applied.ClusterVersion && r.store.PrepareUpgrade(target) && r.mayChangeMembers() && membership.CheckUpgrade(r.verifier.GetMembership(), target, r.getMemberBuild) == nil {
		r.sequencer.AddUpgrade(ledger.Upgrade{ClusterVersion: target, Principal: r.coordinator.acceptedUpgrade.Principal})
	}
}

// mayForwardUpgrade refuses change in the name of a leader that does not support its version.
func (r *Replica) mayForwardUpgrade(change *MemberChange, leaderID ledger.NodeID) bool {
	build := r.options.GetPeerBuild(leaderID)
	err := build.CheckSupport(leaderID, change.ClusterVersion)
	if err != nil && build.MaxClusterVersion != 0 {
		r.handleRefusal(membership.Refusal{CorrelationID: change.correlationID, Term: r.observed.Term, Reason: err.Error()})
	}
	return err == nil
}

// applyClusterVersion runs at Open and on the Apply stage. The minimum is already
// at version unless its file was lost.
func (r *Replica) applyClusterVersion(version ledger.ClusterVersion) error {
	if version == r.applier.clusterVersion {
		return nil
	}
	if r.applier.clusterVersion != 0 {
		r.options.Logger.Info("cluster version changed", "cluster_version", version)
	}
	r.applier.clusterVersion = version
	err := r.options.MinVersion.RaiseMinClusterVersion(version)
	if err == nil && version >= ledger.ClusterVersion3 {
		r.log.EnableInlineMarkers()
	}
	return err
}
