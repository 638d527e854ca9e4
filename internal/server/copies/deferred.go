package copies

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/replication/repair"
	"hubbard.example/ledgerkv/internal/server/instance"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

const firstSurveyTimeout = 3 * time.Second

// AttachChunkReader makes the versions before the local files of current readable until ctx ends.
func (s *Service) AttachChunkReader(ctx context.Context, current *instance.Instance) {
	chunks := current.Replica.GetChunks()
	peers := catchup.NewPeerChunks(ctx, func() []catchup.Peer { return s.Peers.ListSources(current.GetStatus().LeaderID) })
	if s.Archiver != nil {
		chunks.SetArchive(&chunkReader{
			archiveReader: s.NewArchiveReader(ctx, current), PeerRootSource: peers, peers: peers, isIncomplete: chunks.IsIncomplete, isArchiveImpaired: s.Archiver.IsImpaired,
		})
	} else if chunks.IsIncomplete() {
		chunks.SetArchive(peers)
	}
}

// getSurveyReads returns the archive reads that the readiness check and the copy share. Each decision of the copy
// discards them, so that the next one rests on new reads.
func (g *Guard) getSurveyReads() *archiver.VerifiedChunks {
	for {
		if verified := g.surveyReads.Load(); verified != nil {
			return verified
		}
		g.surveyReads.CompareAndSwap(nil, new(archiver.VerifiedChunks))
	}
}

// surveyPeers requires a majority, so that the deferred chunks survive the loss of any minority of disks.
func (g *Guard) surveyPeers(ctx context.Context, verified *archiver.VerifiedChunks) *catchup.Survey {
	members := g.Peers.List()
	var peerIDs []ledger.NodeID
	for _, member := range members {
		if member.ID != g.Config.NodeID {
			peerIDs = append(peerIDs, member.ID)
		}
	}
	check := g.newCopyCheck(peerIDs, cluster.GetMajority(len(members)), verified)
	if g.Archiver != nil && !g.Archiver.MayReplaceLocalCopies() {
		check.VerifyArchive = func(context.Context, chunkstore.VersionRange) error {
			return errors.New("its bucket has versioning or Object Lock")
		}
	}
	// After an error, OwnDetached is empty, which only makes the check stricter.
	own, _ := g.current.Replica.GetChunks().VerifyHolding(chunkstore.VersionRange{}, 0, nil)
	check.OwnDetached = own.Detached
	return check.SurveyMembers(ctx)
}

// confirmDeferredCopies lets the node report that it is ready, which tells an operator that the next disk may go.
func (g *Guard) confirmDeferredCopies(ctx context.Context) {
	chunks := g.current.Replica.GetChunks()
	var retries timing.Backoff
	for chunks.IsIncomplete() {
		if _, err := g.Replicas.WaitForMembers(ctx); err != nil {
			if !timing.SleepContext(ctx, repair.PollInterval) {
				return
			}
			continue
		}
		startedAt := time.Now()
		err := g.surveyPeers(ctx, g.getSurveyReads()).CheckRebuild(ctx, chunks.GetLastDeferredVersion())
		if g.hasConfirmedCopies.Store(err == nil); err == nil {
			return
		} else if errors.Is(err, catchup.ErrSurveyObsolete) {
			continue
		}
		delay := retries.GetNextDelay(repair.MaxRetryDelay)
		if delay == 0 && ctx.Err() == nil {
			g.Logger.Warn("not ready until more of the old chunks are copied", "reason", err)
		}
		// The members read chunks for each check, so the checks take a fifth of the time at most.
		if !timing.SleepContext(ctx, max(delay, min(4*time.Since(startedAt), repair.MaxOnlineRetryDelay))) {
			return
		}
	}
}

// DescribeUnconfirmedCopies is empty unless the node must wait for confirmDeferredCopies.
func (s *Service) DescribeUnconfirmedCopies() string {
	if g := s.GetGuard(); g != nil && g.current.Replica.GetChunks().IsIncomplete() && !g.hasConfirmedCopies.Load() {
		return "it serves and votes, but neither a majority of the members nor the archive has yet shown intact copies of the old chunks that it lacks"
	}
	return ""
}

// deferredCopier decides where the deferred copy of a node with an archive ends.
type deferredCopier struct {
	*Guard
	surveyDueAt time.Time
	// firstHeldVersion starts the chunks that some peer has.
	firstHeldVersion ledger.Version
	// declaredVersion is the lowest that this copy has declared.
	declaredVersion ledger.Version
}

// copyDeferredChunks restores the node's copy of each chunk that a peer has. With an archive,
// it omits those beyond the node's retention once it has read them there, as pruning does.
func (g *Guard) copyDeferredChunks(ctx context.Context) {
	chunks := g.current.Replica.GetChunks()
	if !chunks.IsIncomplete() {
		return
	}
	g.Logger.Info("copying old chunks while serving", "last_version", chunks.GetLastDeferredVersion())
	if g.Archiver != nil {
		g.Archiver.RestartAttestations()
		g.waitForFirstSurvey(ctx)
	}
	copier := deferredCopier{Guard: g, declaredVersion: membership.NoHeldVersion}
	var retries timing.Backoff
	var leaderID ledger.NodeID
	var peers []catchup.Peer
	var err error
	for throttle := g.NewCopyThrottle(ctx); chunks.IsIncomplete(); {
		if currentID := g.current.GetStatus().LeaderID; peers == nil || currentID != leaderID {
			leaderID, peers = currentID, g.Peers.ListSources(currentID)
		}
		switch {
		case g.Archiver != nil && copier.mayOmitRest(ctx, err != nil):
			err = chunks.EndDeferral()
		case chunks.GetLastDeferredVersion() < copier.firstHeldVersion, !copier.declareNextChunk(ctx):
			timing.SleepContext(ctx, repair.PollInterval)
		default:
			err = g.copyDeferredChunk(ctx, peers, throttle)
		}
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, catchup.ErrNoSource), g.ReportDamage(err):
			g.Logger.Warn("the copy of old chunks must wait for a peer", "error", err)
			peers = nil
			timing.SleepContext(ctx, retries.GetNextDelay(repair.MaxRetryDelay))
		case err != nil:
			g.current.StopWithError(err)
			return
		}
	}
	g.Logger.Info("copied the old chunks", "first_version", chunks.GetFirstLocalVersion())
}

// waitForFirstSurvey waits until the replica, which has just opened, knows the present declarations, and the archive is inspected.
// A survey before that omits nothing. The copy starts anyway after firstSurveyTimeout, since it needs neither a leader nor the archive.
func (g *Guard) waitForFirstSurvey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstSurveyTimeout)
	defer cancel()
	for {
		if _, err := g.Replicas.WaitForMembers(ctx); err == nil && g.Archiver.HasInspected() || !timing.SleepContext(ctx, repair.PollInterval) {
			return
		}
	}
}

// copyDeferredChunk passes the chunks that every node has lost. With an archive, mayOmitRest decides that instead.
func (g *Guard) copyDeferredChunk(ctx context.Context, peers []catchup.Peer, throttle pacing.Throttle) error {
	chunks := g.current.Replica.GetChunks()
	err := catchup.CopyDeferredChunk(ctx, chunks, peers, throttle)
	needsMissingChunk := errors.Is(err, fs.ErrNotExist) && g.ReportDamage(err)
	if g.Archiver != nil || !errors.Is(err, catchup.ErrNoSource) && !needsMissingChunk {
		return err
	}
	// peers may lack a member that was added since.
	sources := catchup.FileSources{Peers: g.Peers.ListSources(g.current.GetStatus().LeaderID), IsReplaced: g.Peers.IsReplaced}
	gapErr := catchup.CopyDeferredChunkBeforeGap(ctx, chunks, g.Config.Genesis.GetFirstAvailableVersion(), sources, throttle)
	if gapErr == nil {
		g.ReportMissingChunks(ctx)
		g.ReportDamage(chunks.VerifyChunk(chunks.GetFirstLocalVersion(), nil))
	} else if errors.Is(gapErr, catchup.ErrNoSource) {
		return err
	}
	return gapErr
}

// declareNextChunk reports whether this node's declaration covers the next deferred chunk. It lowers it once for the whole copy.
func (c *deferredCopier) declareNextChunk(ctx context.Context) bool {
	if c.declaredVersion > c.current.Replica.GetChunks().GetLastDeferredVersion() {
		if c.DeclareThroughPeer(ctx, c.firstHeldVersion) != nil {
			return false
		}
		c.declaredVersion = c.firstHeldVersion
	}
	return true
}

// mayOmitRest reports whether each deferred chunk is on no peer, or has just been read from the archive.
// The end of the copy makes the node ready, and lets the leader remove the nodes that it replaces.
func (c *deferredCopier) mayOmitRest(ctx context.Context, hasCopyFailed bool) bool {
	chunks := c.current.Replica.GetChunks()
	last := chunks.GetLastDeferredVersion()
	if time.Now().Before(c.surveyDueAt) && last >= c.firstHeldVersion && !hasCopyFailed {
		return false
	}
	members, membersErr := c.Replicas.WaitForMembers(ctx)
	startedAt, verified := time.Now(), c.getSurveyReads()
	defer c.surveyReads.Store(nil)
	survey := c.surveyPeers(ctx, verified)
	c.firstHeldVersion = survey.GetFirstHeldVersion()
	isRetained := chunks.CountSealedChunks() < c.Archiver.GetRetainedChunkCount()
	// A node that lags may not know its own addition, or the present declarations.
	mayOmit := membersErr == nil && (last < c.firstHeldVersion || !isRetained || hasCopyFailed)
	if mayOmit && last >= c.firstHeldVersion {
		err := survey.ReadArchive(ctx, chunkstore.VersionRange{First: c.firstHeldVersion, Last: last})
		if errors.Is(err, catchup.ErrSurveyObsolete) {
			// No chunk is copied before the next survey.
			c.firstHeldVersion = last + 1
			return false
		}
		mayOmit = err == nil || hasCopyFailed && survey.CheckArchivedCopies(ctx, last) == nil
	}
	c.surveyDueAt = time.Now().Add(max(catchup.SurveyInterval, 4*time.Since(startedAt)))
	if !mayOmit {
		return false
	}
	replaced := removal{members: members, leavingIDs: membership.ListReplacedIDs(members, c.Config.NodeID), last: last, isLost: c.isLost, verified: verified}
	message, err := "the replaced node must stay", c.checkRemoval(ctx, replaced)
	if err == nil {
		message, err = "the copy of old chunks must wait for other copies of a peer's detached chunks", survey.CheckPeerDetachedChunks(ctx, last)
	}
	if err != nil && ctx.Err() == nil {
		c.Logger.Warn(message, "reason", err)
		// The members read chunks for each check, so the checks take a fifth of the time at most.
		timing.SleepContext(ctx, max(repair.MaxRetryDelay, min(4*time.Since(startedAt), repair.MaxOnlineRetryDelay)))
	}
	return err == nil
}
