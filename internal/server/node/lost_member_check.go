package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// lostMemberCheckLifetime is how long the leader may remove a lost member after a check of the other copies has passed.
const lostMemberCheckLifetime = time.Minute

// lostMemberCheck is the result of the leader's check of the copies that would remain without a lost, replaced member.
type lostMemberCheck struct {
	membershipVersion ledger.Version
	removableIDs      []ledger.NodeID
	expiresAt         time.Time
	// alarm is empty unless a check has failed.
	alarm string
}

// isLostAndRemovable implements replica.Options.IsMemberLost.
func (i *instance) isLostAndRemovable(id ledger.NodeID, now time.Time) bool {
	result := i.lostMemberCheck.Load()
	if result == nil || !slices.Contains(result.removableIDs, id) || now.After(result.expiresAt) {
		return false
	}
	members := i.getStatus().Membership
	return members != nil && members.Version == result.membershipVersion && i.peerSilences.IsLost(id, now)
}

// listLostReplacedIDs returns, on the leader, the lost members whose replacement is a voter, and the membership that has them.
func (m *maintainer) listLostReplacedIDs() (members *ledger.Membership, lostIDs []ledger.NodeID) {
	status := m.current.getStatus()
	if status.Membership == nil || status.LeaderID != m.config.NodeID {
		return nil, nil
	}
	for _, node := range status.Membership.Nodes {
		if !node.IsLearner && node.ReplacedID != 0 && m.current.peerSilences.IsLost(node.ReplacedID, time.Now()) {
			lostIDs = append(lostIDs, node.ReplacedID)
		}
	}
	return status.Membership, lostIDs
}

// checkLostMembers lets the leader remove a lost member before its replacement has ended its copy. That member
// may only be stopped or partitioned, so each chunk must have the copies that an operator's removal requires.
func (m *maintainer) checkLostMembers(ctx context.Context) {
	var dueAt time.Time
	for timing.SleepUntilTick(ctx, probeInterval) {
		members, lostIDs := m.listLostReplacedIDs()
		if len(lostIDs) == 0 {
			m.current.lostMemberCheck.Store(nil)
			continue
		}
		startedAt, previous := time.Now(), m.current.lostMemberCheck.Load()
		if previous != nil && previous.membershipVersion == members.Version && startedAt.Before(dueAt) {
			continue
		}
		result := &lostMemberCheck{membershipVersion: members.Version}
		for _, id := range lostIDs {
			if err := m.checkCopiesWithoutMember(ctx, members, id); err == nil {
				result.removableIDs = append(result.removableIDs, id)
			} else {
				result.alarm = fmt.Sprintf("the replaced node %d must stay, because without it there would be %v; %s", id, err, describeUnreachableHolder(id))
			}
		}
		if ctx.Err() != nil {
			return
		}
		if result.alarm != "" && (previous == nil || previous.alarm == "") {
			m.logger.Warn("the replaced node must stay", "reason", result.alarm)
		}
		// The members read chunks for each check, so the checks take a fifth of the time at most.
		result.expiresAt, dueAt = time.Now().Add(lostMemberCheckLifetime), time.Now().Add(max(maxRepairDelay, 4*time.Since(startedAt)))
		m.current.lostMemberCheck.Store(result)
	}
}

// checkCopiesWithoutMember is checkRemoval for the lost member lostID, without a timeout.
func (m *maintainer) checkCopiesWithoutMember(ctx context.Context, members *ledger.Membership, lostID ledger.NodeID) error {
	if !members.IsVoter(lostID) {
		return nil
	}
	voterIDs := slices.DeleteFunc(slices.Clone(members.GetVoterIDs()), func(id ledger.NodeID) bool { return id == lostID })
	check := m.newCopyCheck(m.current, voterIDs, membership.GetRequiredCopyCount(len(voterIDs)))
	check.Leaving, check.MayLeavingReconnect = m.getHolder(m.current, lostID), true
	cancelObsoleteArchiveReads(check, members.GetVoterIDs(), m.members.containsID, &m.current.peerSilences)
	return check.CheckVersions(ctx, m.current.replica.GetChunks().GetLastSealedVersion())
}

// cancelObsoleteArchiveReads makes check.VerifyArchive fail once one of memberIDs that was lost at its start is removed or reachable.
// Such a member requires a read of the whole archive, which can take days, and which the next check does not need.
func cancelObsoleteArchiveReads(check *catchup.CopyCheck, memberIDs []ledger.NodeID, isMember func(ledger.NodeID) bool, silences *catchup.SilenceTracker) {
	verifyArchive := check.VerifyArchive
	if verifyArchive == nil {
		return
	}
	check.VerifyArchive = func(ctx context.Context, versions chunkstore.VersionRange) error {
		lostIDs := slices.DeleteFunc(slices.Clone(memberIDs), func(id ledger.NodeID) bool { return !silences.IsLost(id, time.Now()) })
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			for timing.SleepContext(ctx, pollInterval) {
				if slices.ContainsFunc(lostIDs, func(id ledger.NodeID) bool { return !isMember(id) || silences.IsReachable(id, time.Now()) }) {
					cancel()
				}
			}
		}()
		return verifyArchive(ctx, versions)
	}
}

func describeUnreachableHolder(id ledger.NodeID) string {
	return fmt.Sprintf("node %d is unreachable and may have intact copies: reconnect it, or if its disk is lost, run `ledgerkv member remove %d --disk-lost`", id, id)
}
