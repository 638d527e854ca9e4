package node

import (
	"context"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/storage/archive"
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
)

// newCopyCheck returns the check for the members memberIDs, which may include this node.
func (n *Node) newCopyCheck(current *instance, memberIDs []ledger.NodeID, requiredCount int) *catchup.CopyCheck {
	check := &catchup.CopyCheck{RequiredCount: requiredCount, FirstAvailableVersion: n.config.Genesis.GetFirstAvailableVersion()}
	for _, id := range memberIDs {
		check.Members = append(check.Members, n.getHolder(current, id))
	}
	maxBytesPerSecond := float64(len(memberIDs) * catchUpBytesPerSecond)
	check.WaitForBytes = n.governor.NewLimiter(int64(maxBytesPerSecond), func(float64) float64 { return maxBytesPerSecond }).WaitN
	if n.archive != nil {
		check.VerifyArchive, check.AcceptedLossVersion = n.newArchiveVerifier(current, nil), n.archive.archiver.GetAcceptedLossVersion()
	}
	return check
}

func (n *Node) newArchiveVerifier(current *instance, earlier *archive.VerifiedChunks) func(context.Context, chunkstore.VersionRange) error {
	return func(ctx context.Context, versions chunkstore.VersionRange) error {
		return n.archive.archiver.VerifyVersions(ctx, n.archive.describeReplica(current), versions, earlier)
	}
}

// interruptedRemoval holds the archive reads of a removal check that failed.
type interruptedRemoval struct {
	removedID ledger.NodeID
	expiresAt time.Time
	verified  *archive.VerifiedChunks
}

// resumeRemoval returns the reads that a check of the removal of removedID need not repeat.
func (i *instance) resumeRemoval(removedID ledger.NodeID) *archive.VerifiedChunks {
	if earlier := i.interruptedRemoval.Load(); earlier != nil && earlier.removedID == removedID && time.Now().Before(earlier.expiresAt) {
		return earlier.verified
	}
	return new(archive.VerifiedChunks)
}

func (n *Node) getHolder(current *instance, id ledger.NodeID) catchup.Holder {
	if id != n.config.NodeID {
		return catchup.Client{PeerID: id, Get: n.transport.Get, StallTimeout: peerStallTimeout}
	}
	return catchup.LocalHolder{Chunks: current.replica.GetChunks(), ReportDamage: func(damage error) {
		_ = n.ledger.readChunks(current, func(*chunkstore.Store) error { return damage })
	}}
}

// checkRemoval refuses the removal of a voter of members, unless each sealed chunk that it has would survive the loss
// of as many disks as the other voters tolerate. It runs on the node that received the request, so under any leader.
// Unless isDiskLost, an unreachable voter may have every chunk.
func (n *Node) checkRemoval(ctx context.Context, current *instance, members *ledger.Membership, removedID ledger.NodeID, isDiskLost bool) (err error) {
	var voterIDs []ledger.NodeID
	for _, id := range members.GetVoterIDs() {
		if id != removedID {
			voterIDs = append(voterIDs, id)
		}
	}
	if !members.IsVoter(removedID) || len(voterIDs) == 0 {
		return nil // The leader decides.
	}
	ctx, cancel := context.WithTimeout(ctx, time.Until(getDeadline(ctx))/100*removalCheckPercent)
	defer cancel()
	check := n.newCopyCheck(current, voterIDs, membership.GetRequiredCopyCount(len(voterIDs)))
	check.Leaving, check.MayLeavingReconnect, check.IsLeavingDiskLost = n.getHolder(current, removedID), true, isDiskLost
	if n.archive != nil {
		verified := current.resumeRemoval(removedID)
		check.VerifyArchive = n.newArchiveVerifier(current, verified)
		defer func() {
			// A throttle fails before the deadline if its wait would exceed it, so any failure may be a timeout.
			if err != nil {
				current.interruptedRemoval.Store(&interruptedRemoval{removedID, time.Now().Add(removalResumeTimeout), verified})
			}
		}()
	}
	last := current.replica.GetChunks().GetLastSealedVersion()
	for checkCount, startedAt := 1, time.Now(); ; checkCount++ {
		check.IsLeavingConnected = n.isConnectedToAnyMember(ctx, removedID)
		if err = check.CheckVersions(ctx, last); err == nil {
			return nil
		} else if checkCount == maxRemovalCheckCount || time.Since(startedAt) >= removalRepeatTimeout || !timing.SleepContext(ctx, removalCheckDelay) {
			break
		}
	}
	if current != n.instance.Load() {
		return fmt.Errorf("%w: it is reopening its data directory", cluster.ErrUnavailable)
	} else if ctx.Err() != nil {
		err = fmt.Errorf("%w; the verification did not end within the timeout, so repeat the request with a longer one", err)
	}
	if !isDiskLost && !check.IsLeavingConnected {
		err = fmt.Errorf("%w; %s", err, describeUnreachableHolder(removedID))
	}
	return fmt.Errorf("%w: without node %d there would be %w", membership.ErrRefused, removedID, err)
}
