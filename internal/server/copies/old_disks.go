package copies

import (
	"context"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/ledger"
)

// A replacement checks the declared range of the member that it replaces, so its readiness does not follow the ledger's age.
// That member may have started from an old disk since, so the leader checks the earlier chunks before it removes the member.

// oldDiskAlarmDelay keeps a short check from raising an alarm.
const oldDiskAlarmDelay = 30 * time.Second

// findLastUndeclaredVersion returns 0 if member id has declared every chunk that it can have.
func (g *Guard) findLastUndeclaredVersion(status replica.Status, id ledger.NodeID) ledger.Version {
	declared := g.getFirstPossibleVersion(status, id)
	if g.Archiver == nil || declared == membership.NoHeldVersion || declared <= max(g.Config.Genesis.GetFirstAvailableVersion(), g.getAcceptedLossVersion()+1) {
		return 0
	}
	return declared - 1
}

// MayHoldUndeclaredChunks implements replica.Options.MayHoldUndeclaredChunks.
func (g *Guard) MayHoldUndeclaredChunks(id ledger.NodeID, now time.Time) bool {
	if g.findLastUndeclaredVersion(g.current.GetStatus(), id) == 0 {
		return false
	}
	result, members := g.oldDiskCheck.Load(), g.current.GetStatus().Membership
	return result == nil || members == nil || members.Version != result.membershipVersion || !slices.Contains(result.removableIDs, id) || now.After(result.expiresAt)
}

// listOldDiskIDs returns the replaced members whose earlier chunks this node must check as the leader.
func (g *Guard) listOldDiskIDs() (members *ledger.Membership, ids []ledger.NodeID) {
	status := g.current.GetStatus()
	if status.Membership != nil && status.LeaderID == g.Config.NodeID {
		for _, node := range status.Membership.Nodes {
			if node.ReplacedID != 0 && !node.IsLearner && g.findLastUndeclaredVersion(status, node.ReplacedID) != 0 {
				ids = append(ids, node.ReplacedID)
			}
		}
	}
	return status.Membership, ids
}

// checkOldDisks supplies MayHoldUndeclaredChunks. The attempts for one membership share their archive reads, so a failure repeats none.
func (g *Guard) checkOldDisks(ctx context.Context) {
	var verified *archiver.VerifiedChunks
	var checkedVersion ledger.Version
	var firstStartedAt, dueAt time.Time
	for timing.SleepUntilTick(ctx, catchup.SurveyInterval) {
		members, ids := g.listOldDiskIDs()
		if len(ids) == 0 {
			if g.oldDiskCheck.Store(nil); members == nil || members.Version != checkedVersion {
				verified = nil
			}
			continue
		}
		startedAt := time.Now()
		if verified == nil || members.Version != checkedVersion {
			verified, checkedVersion, firstStartedAt = new(archiver.VerifiedChunks), members.Version, startedAt
		} else if startedAt.Before(dueAt) {
			continue
		}
		if _, err := g.Replicas.WaitForMembers(ctx); err != nil {
			continue
		}
		previous, result := g.oldDiskCheck.Load(), &lostMemberCheck{membershipVersion: members.Version}
		for _, id := range ids {
			checked := removal{
				members: members, leavingIDs: []ledger.NodeID{id}, last: g.findLastUndeclaredVersion(g.current.GetStatus(), id), isLost: g.isLost,
				includesOldDisks: true, verified: verified, resumesFrom: firstStartedAt,
			}
			if err := g.checkOldDisk(ctx, checked); err == nil {
				result.removableIDs = append(result.removableIDs, id)
			} else {
				result.alarm = fmt.Sprintf("the replaced node %d must stay, because %v", id, err)
			}
		}
		if current, _ := g.listOldDiskIDs(); current == nil || current.Version != members.Version {
			g.oldDiskCheck.Store(nil)
			continue
		} else if ctx.Err() == nil && result.alarm != "" && (previous == nil || previous.alarm == "") {
			g.Logger.Warn("the replaced node must stay", "reason", result.alarm)
		}
		result.expiresAt = time.Now().Add(lostMemberCheckLifetime)
		dueAt = time.Now().Add(max(repair.MaxRetryDelay, min(4*time.Since(startedAt), repair.MaxOnlineRetryDelay)))
		g.oldDiskCheck.Store(result)
	}
}

// checkOldDisk is checkRemoval, which can take days. It explains the wait meanwhile, and ends once the result is no longer needed.
func (g *Guard) checkOldDisk(ctx context.Context, checked removal) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, alarmAt := make(chan error, 1), time.Now().Add(oldDiskAlarmDelay)
	go func() { results <- g.checkRemoval(ctx, checked) }()
	for {
		select {
		case err := <-results:
			return err
		case <-time.After(catchup.SurveyInterval):
		}
		if members, ids := g.listOldDiskIDs(); len(ids) == 0 || members.Version != checked.members.Version {
			cancel()
		} else if time.Now().After(alarmAt) && g.oldDiskCheck.Load() == nil {
			g.oldDiskCheck.Store(&lostMemberCheck{alarm: fmt.Sprintf("the replaced node %d must stay until the chunks through version %d are read, which it may have on an old disk; "+
				"if its disk is lost, run `ledgerkv member remove %[1]d --disk-lost`", checked.leavingIDs[0], checked.last)})
		}
	}
}
