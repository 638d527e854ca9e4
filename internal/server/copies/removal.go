package copies

import (
	"context"
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// A removal repeats a failed check, since a member may be about to receive the newest chunk.
	maxRemovalCheckCount = 3
	removalCheckDelay    = 200 * time.Millisecond
	// No repetition starts after removalRepeatTimeout. A check waits 2 s for a silent member, and a client's attempt ends after 5 s by default.
	removalRepeatTimeout = 3 * time.Second
	// removalCheckPercent of a request's timeout leaves the rest for the refusal to arrive.
	removalCheckPercent = 75
	// removalResumeTimeout is how long after a failed check its repetition may use its archive reads.
	removalResumeTimeout = 10 * time.Minute
	// maxRemovalDuration ends the use of earlier reads however often a request is repeated.
	maxRemovalDuration = 24 * time.Hour
	// removalRereadBytes are read by each member at each attempt, which takes about a second.
	removalRereadBytes = 256 << 20
	// lostMemberCheckLifetime is how long the leader may remove a lost member after its check has passed.
	lostMemberCheckLifetime = time.Minute
)

var errReopening = fmt.Errorf("%w: it is reopening its data directory", cluster.ErrUnavailable)

func (s *Service) getAcceptedLossVersion() ledger.Version {
	if s.Archiver == nil {
		return 0
	}
	return s.Archiver.GetAcceptedLossVersion()
}

func (s *Service) hasLostPrunedChunk() bool {
	return s.Archiver != nil && s.Archiver.LacksPrunedChunk()
}

// newCopyCheck returns the check for the members memberIDs, which may include this node. It skips the archived chunks in verified, which may be nil.
func (g *Guard) newCopyCheck(memberIDs []ledger.NodeID, requiredCount int, verified *archiver.VerifiedChunks) catchup.CopyCheck {
	check := catchup.CopyCheck{RequiredCount: requiredCount, FirstAvailableVersion: g.Config.Genesis.GetFirstAvailableVersion(), AcceptedLossVersion: g.getAcceptedLossVersion()}
	for _, id := range memberIDs {
		check.Members = append(check.Members, g.newMember(id, g.isLost))
	}
	maxBytesPerSecond := float64(len(memberIDs) * catchup.MaxBytesPerSecond)
	check.WaitForBytes = g.Disk.Governor.NewLimiter(int64(maxBytesPerSecond), func(float64) float64 { return maxBytesPerSecond }).WaitN
	if g.Archiver != nil {
		check.VerifyArchive = func(ctx context.Context, versions chunkstore.VersionRange) error {
			return g.Archiver.VerifyVersions(ctx, g.DescribeReplica(g.current), versions, verified)
		}
	}
	return check
}

// newMember gives a silent member its declared range. That of a lost one starts after accept_loss_through.
func (g *Guard) newMember(id ledger.NodeID, isLost func(ledger.NodeID) bool) catchup.Member {
	member := catchup.Member{Holder: g.Peers.NewClient(id)}
	if id == g.Config.NodeID {
		member.Holder = catchup.LocalHolder{Chunks: g.current.Replica.GetChunks(), ReportDamage: func(damage error) {
			_ = g.current.ReadChunks(func(*chunkstore.Store) error { return damage })
		}}
	}
	member.GetFirstVersion = func() ledger.Version {
		first := g.getFirstPossibleVersion(g.current.GetStatus(), id)
		if isLost(id) {
			return max(first, g.getAcceptedLossVersion()+1)
		}
		return first
	}
	return member
}

// getFirstPossibleVersion is getFirstHeldVersion, except before cluster version 3, when a learner copies without a declaration.
func (s *Service) getFirstPossibleVersion(status replica.Status, id ledger.NodeID) ledger.Version {
	members := status.Membership
	first := s.getFirstHeldVersion(members, id)
	if first == membership.NoHeldVersion && !members.IsRetired(id) && max(s.Config.Genesis.GetClusterVersion(), status.ClusterVersion) < ledger.ClusterVersion3 {
		return s.Config.Genesis.GetFirstAvailableVersion()
	}
	return first
}

// includeOldDisks extends the range of a silent member to all that it may ever have held. It may have
// started from an old disk since its last declaration, which no other member can know.
func (g *Guard) includeOldDisks(member catchup.Member) catchup.Member {
	getDeclaredVersion := member.GetFirstVersion
	member.GetFirstVersion = func() ledger.Version {
		declared := getDeclaredVersion()
		if declared == membership.NoHeldVersion {
			return declared
		}
		return min(declared, max(g.Config.Genesis.GetFirstAvailableVersion(), g.getAcceptedLossVersion()+1))
	}
	return member
}

// removal is the subject of checkRemoval.
type removal struct {
	members *ledger.Membership
	// leavingIDs go together, so none of them counts as a copy.
	leavingIDs []ledger.NodeID
	// last ends the versions to check.
	last   ledger.Version
	isLost func(ledger.NodeID) bool
	// isDiskLost is the operator's statement that a lost member has no chunks.
	isDiskLost bool
	// includesOldDisks applies includeOldDisks to the leaving members, at a cost that grows with the age of the ledger.
	includesOldDisks bool
	verified         *archiver.VerifiedChunks
	// resumesFrom is catchup.CopyCheck.ResumesFrom.
	resumesFrom time.Time
}

// checkRemoval decides every removal and replacement. It fails unless each chunk that
// a leaving member may have would survive the loss of as many disks as the other voters tolerate.
func (g *Guard) checkRemoval(ctx context.Context, r removal) error {
	voterIDs := slices.DeleteFunc(slices.Clone(r.members.GetVoterIDs()), func(id ledger.NodeID) bool { return slices.Contains(r.leavingIDs, id) })
	check := g.newCopyCheck(voterIDs, membership.GetRequiredCopyCount(len(voterIDs)), r.verified)
	check.ResumesFrom, check.RereadBytes = r.resumesFrom, removalRereadBytes
	for _, id := range r.leavingIDs {
		if r.isDiskLost && r.isLost(id) {
			continue
		}
		leaving := g.newMember(id, r.isLost)
		if r.includesOldDisks || g.hasLostPrunedChunk() {
			leaving = g.includeOldDisks(leaving)
		}
		if err := check.CheckRemoval(ctx, leaving, r.last); err != nil && r.isLost(id) {
			return fmt.Errorf("without node %d there would be %w; node %[1]d is unreachable and may have intact copies: "+
				"reconnect it, or if its disk is lost, run `ledgerkv member remove %[1]d --disk-lost`", id, err)
		} else if err != nil {
			return fmt.Errorf("without node %d there would be %w", id, err)
		}
	}
	return nil
}

// interruptedRemoval holds the reads of a removal check that may have run out of time.
type interruptedRemoval struct {
	removedID            ledger.NodeID
	startedAt, expiresAt time.Time
	verified             *archiver.VerifiedChunks
}

// CheckRequestedRemoval fails if current, whose status has supplied members, has closed since.
func (s *Service) CheckRequestedRemoval(ctx context.Context, current *instance.Instance, members *ledger.Membership, removedID ledger.NodeID, isDiskLost bool) error {
	if guard := s.GetGuard(); guard != nil && guard.current == current {
		return guard.checkRequestedRemoval(ctx, members, removedID, isDiskLost)
	}
	return errReopening
}

// checkRequestedRemoval runs on the node that received an operator's request, within its timeout, so under any leader.
func (g *Guard) checkRequestedRemoval(ctx context.Context, members *ledger.Membership, removedID ledger.NodeID, isDiskLost bool) (err error) {
	if _, isMember := members.GetNode(removedID); !isMember || slices.Equal(members.GetVoterIDs(), []ledger.NodeID{removedID}) {
		return nil // The leader decides.
	}
	ctx, cancel := context.WithTimeout(ctx, time.Until(instance.GetDeadline(ctx))/100*removalCheckPercent)
	defer cancel()
	requested := removal{
		members: members, leavingIDs: []ledger.NodeID{removedID}, last: g.current.Replica.GetChunks().GetLastSealedVersion(), isDiskLost: isDiskLost,
		includesOldDisks: true, verified: new(archiver.VerifiedChunks), resumesFrom: time.Now(),
	}
	if earlier := g.interruptedRemoval.Load(); earlier != nil && earlier.removedID == removedID && time.Now().Before(earlier.expiresAt) && time.Since(earlier.startedAt) < maxRemovalDuration {
		requested.verified, requested.resumesFrom = earlier.verified, earlier.startedAt
	}
	for checkCount, startedAt := 1, time.Now(); ; checkCount++ {
		// An operator's request needs no wait for the member's return.
		isDown := !g.Peers.IsConnectedToAnyMember(ctx, removedID)
		requested.isLost = func(ledger.NodeID) bool { return isDown }
		if err = g.checkRemoval(ctx, requested); err == nil {
			return nil
		} else if checkCount == maxRemovalCheckCount || time.Since(startedAt) >= removalRepeatTimeout || !timing.SleepContext(ctx, removalCheckDelay) {
			break
		}
	}
	// A throttle fails before the deadline if its wait would exceed it, so any failure but damage may be a timeout.
	if g.interruptedRemoval.Store(nil); !archive.IsContentError(err) && !g.hasLostPrunedChunk() {
		g.interruptedRemoval.Store(&interruptedRemoval{removedID, requested.resumesFrom, time.Now().Add(removalResumeTimeout), requested.verified})
	}
	if g.current != g.Replicas.Load() {
		return errReopening
	} else if ctx.Err() != nil {
		err = fmt.Errorf("%w; the verification did not end within the timeout, so repeat the request with a longer one", err)
	}
	return fmt.Errorf("%w: %w", membership.ErrRefused, err)
}

// lostMemberCheck is the result of the leader's checkRemoval of the lost members whose replacement is a voter.
type lostMemberCheck struct {
	membershipVersion ledger.Version
	removableIDs      []ledger.NodeID
	expiresAt         time.Time
	// alarm is empty unless a check has failed.
	alarm string
}

// IsLostAndRemovable implements replica.Options.IsMemberLost.
func (g *Guard) IsLostAndRemovable(id ledger.NodeID, now time.Time) bool {
	result := g.lostMemberCheck.Load()
	if result == nil || !slices.Contains(result.removableIDs, id) || now.After(result.expiresAt) {
		return false
	}
	members := g.current.GetStatus().Membership
	return members != nil && members.Version == result.membershipVersion && g.isLost(id) && !g.MayHoldUndeclaredChunks(id, now)
}

// checkLostMembers lets the leader remove a lost member before its replacement has ended its copy.
func (g *Guard) checkLostMembers(ctx context.Context) {
	var dueAt time.Time
	for timing.SleepUntilTick(ctx, catchup.SurveyInterval) {
		status := g.current.GetStatus()
		var lostIDs []ledger.NodeID
		if status.Membership != nil && status.LeaderID == g.Config.NodeID {
			for _, node := range status.Membership.Nodes {
				if !node.IsLearner && g.isLost(node.ReplacedID) {
					lostIDs = append(lostIDs, node.ReplacedID)
				}
			}
		}
		if len(lostIDs) == 0 {
			g.lostMemberCheck.Store(nil)
			continue
		}
		startedAt, previous := time.Now(), g.lostMemberCheck.Load()
		if previous != nil && previous.membershipVersion == status.Membership.Version && startedAt.Before(dueAt) {
			continue
		} else if _, err := g.Replicas.WaitForMembers(ctx); err != nil {
			continue
		}
		result, last := &lostMemberCheck{membershipVersion: status.Membership.Version}, g.current.Replica.GetChunks().GetLastSealedVersion()
		for _, id := range lostIDs {
			if err := g.checkRemoval(ctx, removal{members: status.Membership, leavingIDs: []ledger.NodeID{id}, last: last, isLost: g.isLost}); err == nil {
				result.removableIDs = append(result.removableIDs, id)
			} else {
				result.alarm = fmt.Sprintf("the replaced node %d must stay, because %v", id, err)
			}
		}
		if ctx.Err() == nil && result.alarm != "" && (previous == nil || previous.alarm == "") {
			g.Logger.Warn("the replaced node must stay", "reason", result.alarm)
		}
		// The members read chunks for each check, so the checks take a fifth of the time at most.
		result.expiresAt, dueAt = time.Now().Add(lostMemberCheckLifetime), time.Now().Add(max(repair.MaxRetryDelay, 4*time.Since(startedAt)))
		g.lostMemberCheck.Store(result)
	}
}
