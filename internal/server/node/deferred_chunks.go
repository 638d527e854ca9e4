package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/storage/archiver"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// minChunkCopyBytesPerSecond is the rate of a copy of chunks while the node serves and its disk has no spare bandwidth.
const minChunkCopyBytesPerSecond = 64 << 20

const firstSurveyTimeout = 3 * time.Second

func (n *Node) newChunkCopyThrottle(ctx context.Context) pacing.Throttle {
	limiter := n.governor.NewLimiter(catchUpBytesPerSecond, func(float64) float64 { return minChunkCopyBytesPerSecond })
	return newThrottle(ctx, limiter, n.repairs.metrics.receivedBytes)
}

// getMinChunkHolderCount returns catchup.Options.MinChunkHolderCount. With a majority, the old chunks survive
// the loss of any minority of disks. A learner defers nothing, because its promotion can remove a holder.
func (n *Node) getMinChunkHolderCount() int {
	if !n.isVoter() {
		return 0
	}
	return cluster.GetMajority(len(n.members.list()))
}

// isVoter uses the known membership, so it works while the replica is closed.
func (n *Node) isVoter() bool {
	if known := n.members.view.Load().knownMembership.Current; known != nil {
		return known.IsVoter(n.config.NodeID)
	}
	return slices.Contains(n.config.Genesis.GetMemberIDs(), n.config.NodeID)
}

// attachChunkReader makes the versions before the local files of current readable until ctx ends.
func (n *Node) attachChunkReader(ctx context.Context, current *instance) {
	chunks := current.replica.GetChunks()
	peers := catchup.NewPeerChunks(ctx, func() []catchup.Peer { return n.listPeers(current.getStatus().LeaderID) })
	if n.archive != nil {
		chunks.SetArchive(&chunkReader{
			archiveReader: n.archive.newReader(ctx, current), peers: peers, isIncomplete: chunks.IsIncomplete, isArchiveImpaired: n.archive.archiver.IsImpaired,
		})
	} else if chunks.IsIncomplete() {
		chunks.SetArchive(peers)
	}
}

// getSurveyReads returns the archive reads that the readiness check and the copy share. Each decision of the copy
// discards them, so that the next one rests on new reads.
func (i *instance) getSurveyReads() *archiver.VerifiedChunks {
	for {
		if verified := i.surveyReads.Load(); verified != nil {
			return verified
		}
		i.surveyReads.CompareAndSwap(nil, new(archiver.VerifiedChunks))
	}
}

// surveyPeers requires a majority, so that the deferred chunks survive the loss of any minority of disks.
func (m *maintainer) surveyPeers(ctx context.Context, verified *archiver.VerifiedChunks) *catchup.Survey {
	members := m.members.list()
	var peerIDs []ledger.NodeID
	for _, member := range members {
		if member.ID != m.config.NodeID {
			peerIDs = append(peerIDs, member.ID)
		}
	}
	check := m.newCopyCheck(m.current, peerIDs, cluster.GetMajority(len(members)), verified)
	// After an error, OwnDetached is empty, which only makes the check stricter.
	own, _ := m.current.replica.GetChunks().VerifyHolding(chunkstore.VersionRange{}, false, nil)
	check.OwnDetached = own.Detached
	return check.SurveyMembers(ctx)
}

// confirmDeferredCopies lets the node report that it is ready, which tells an operator that the next disk may go.
func (m *maintainer) confirmDeferredCopies(ctx context.Context) {
	chunks := m.current.replica.GetChunks()
	var retries backoff
	for chunks.IsIncomplete() {
		if _, err := m.waitForMembers(ctx); err != nil {
			if !timing.SleepContext(ctx, pollInterval) {
				return
			}
			continue
		}
		startedAt := time.Now()
		err := m.surveyPeers(ctx, m.current.getSurveyReads()).CheckRebuild(ctx, chunks.GetLastDeferredVersion())
		if m.current.hasConfirmedCopies.Store(err == nil); err == nil {
			return
		} else if errors.Is(err, catchup.ErrSurveyObsolete) {
			continue
		}
		delay := retries.getNextDelay(maxRepairDelay)
		if delay == 0 && ctx.Err() == nil {
			m.logger.Warn("not ready until more of the old chunks are copied", "reason", err)
		}
		// The members read chunks for each check, so the checks take a fifth of the time at most.
		if !timing.SleepContext(ctx, max(delay, min(4*time.Since(startedAt), maxOnlineRepairDelay))) {
			return
		}
	}
}

// describeUnconfirmedCopies is empty unless the node must wait for confirmDeferredCopies.
func (n *Node) describeUnconfirmedCopies() string {
	if current := n.instance.Load(); current != nil && current.replica.GetChunks().IsIncomplete() && !current.hasConfirmedCopies.Load() {
		return "it serves and votes, but neither a majority of the members nor the archive has yet shown intact copies of the old chunks that it lacks"
	}
	return ""
}

// deferredCopier decides where the deferred copy of a node with an archive ends.
type deferredCopier struct {
	*maintainer
	surveyDueAt time.Time
	// firstHeldVersion starts the chunks that some peer has.
	firstHeldVersion ledger.Version
	// declaredVersion is the lowest that this copy has declared.
	declaredVersion ledger.Version
}

// copyDeferredChunks restores the node's copy of each chunk that a peer has. With an archive,
// it omits those beyond the node's retention once it has read them there, as pruning does.
func (m *maintainer) copyDeferredChunks(ctx context.Context) {
	chunks := m.current.replica.GetChunks()
	if !chunks.IsIncomplete() {
		return
	}
	m.logger.Info("copying old chunks while serving", "last_version", chunks.GetLastDeferredVersion())
	if m.archive != nil {
		m.archive.archiver.RestartAttestations()
		m.waitForFirstSurvey(ctx)
	}
	copier := deferredCopier{maintainer: m, declaredVersion: membership.NoHeldVersion}
	var retries backoff
	var leaderID ledger.NodeID
	var peers []catchup.Peer
	var err error
	for throttle := m.newChunkCopyThrottle(ctx); chunks.IsIncomplete(); {
		if currentID := m.current.getStatus().LeaderID; peers == nil || currentID != leaderID {
			leaderID, peers = currentID, m.listPeers(currentID)
		}
		switch {
		case m.archive != nil && copier.mayOmitRest(ctx, err != nil):
			err = chunks.EndDeferral()
		case chunks.GetLastDeferredVersion() < copier.firstHeldVersion, !copier.declareNextChunk(ctx):
			timing.SleepContext(ctx, pollInterval)
		default:
			err = m.copyDeferredChunk(ctx, peers, throttle)
		}
		switch {
		case ctx.Err() != nil:
			return
		case errors.Is(err, catchup.ErrNoSource), m.reportDamage(err):
			m.logger.Warn("the copy of old chunks must wait for a peer", "error", err)
			peers = nil
			timing.SleepContext(ctx, retries.getNextDelay(maxRepairDelay))
		case err != nil:
			m.current.stopWithError(err)
			return
		}
	}
	m.logger.Info("copied the old chunks", "first_version", chunks.GetFirstLocalVersion())
}

// waitForFirstSurvey waits until the replica, which has just opened, knows the present declarations, and the archive is inspected.
// A survey before that omits nothing. The copy starts anyway after firstSurveyTimeout, since it needs neither a leader nor the archive.
func (m *maintainer) waitForFirstSurvey(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, firstSurveyTimeout)
	defer cancel()
	for {
		if _, err := m.waitForMembers(ctx); err == nil && m.archive.archiver.HasInspected() || !timing.SleepContext(ctx, pollInterval) {
			return
		}
	}
}

// copyDeferredChunk passes the chunks that every node has lost. With an archive, mayOmitRest decides that instead.
func (m *maintainer) copyDeferredChunk(ctx context.Context, peers []catchup.Peer, throttle pacing.Throttle) error {
	chunks := m.current.replica.GetChunks()
	err := catchup.CopyDeferredChunk(ctx, chunks, peers, throttle)
	needsMissingChunk := errors.Is(err, fs.ErrNotExist) && m.reportDamage(err)
	if m.archive != nil || !errors.Is(err, catchup.ErrNoSource) && !needsMissingChunk {
		return err
	}
	// peers may lack a member that was added since.
	gapErr := catchup.CopyDeferredChunkBeforeGap(ctx, chunks, m.config.Genesis.GetFirstAvailableVersion(), m.listPeers(m.current.getStatus().LeaderID), throttle)
	if gapErr == nil {
		m.reportMissingChunks(ctx)
	} else if errors.Is(gapErr, catchup.ErrNoSource) {
		return err
	}
	return gapErr
}

// declareNextChunk reports whether this node's declaration covers the next deferred chunk. It lowers it once for the whole copy.
func (c *deferredCopier) declareNextChunk(ctx context.Context) bool {
	if c.declaredVersion > c.current.replica.GetChunks().GetLastDeferredVersion() {
		if c.declareThroughPeer(ctx, c.firstHeldVersion) != nil {
			return false
		}
		c.declaredVersion = c.firstHeldVersion
	}
	return true
}

// mayOmitRest reports whether each deferred chunk is on no peer, or has just been read from the archive.
// The end of the copy makes the node ready, and lets the leader remove the nodes that it replaces.
func (c *deferredCopier) mayOmitRest(ctx context.Context, hasCopyFailed bool) bool {
	chunks := c.current.replica.GetChunks()
	last := chunks.GetLastDeferredVersion()
	if time.Now().Before(c.surveyDueAt) && last >= c.firstHeldVersion && !hasCopyFailed {
		return false
	}
	members, membersErr := c.waitForMembers(ctx)
	startedAt, verified := time.Now(), c.current.getSurveyReads()
	defer c.current.surveyReads.Store(nil)
	survey := c.surveyPeers(ctx, verified)
	c.firstHeldVersion = survey.GetFirstHeldVersion()
	isRetained := chunks.CountSealedChunks() < c.archive.archiver.GetRetainedChunkCount()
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
	replaced := removal{members: members, leavingIDs: membership.ListReplacedIDs(members, c.config.NodeID), last: last, isLost: c.current.isLost, verified: verified}
	message, err := "the replaced node must stay", c.checkRemoval(ctx, c.current, replaced)
	if err == nil {
		message, err = "the copy of old chunks must wait for other copies of a peer's detached chunks", survey.CheckPeerDetachedChunks(ctx, last)
	}
	if err != nil && ctx.Err() == nil {
		c.logger.Warn(message, "reason", err)
		timing.SleepContext(ctx, maxRepairDelay)
	}
	return err == nil
}

// reportMissingChunks starts the repair of the files that were gone at the start, which a scrub may reach only after days.
func (m *maintainer) reportMissingChunks(context.Context) {
	missing, err := m.current.replica.GetChunks().ListMissingChunks()
	if err != nil {
		m.logger.Warn("cannot list the chunks", "error", err)
	}
	for _, damage := range missing {
		m.reportChunkDamage(damage)
	}
}

// getLastDeferredVersion returns 0 while no replica is open.
func (n *Node) getLastDeferredVersion() ledger.Version {
	if current := n.instance.Load(); current != nil {
		return current.replica.GetChunks().GetLastDeferredVersion()
	}
	return 0
}

func (n *Node) listLedgerAlarms() (alarms []string) {
	if version := n.getLastDeferredVersion(); version != 0 {
		alarms = append(alarms, fmt.Sprintf("%s through version %d from its peers", cluster.IncompleteLedgerAlarm, version))
	}
	if current := n.instance.Load(); current != nil {
		if result := current.lostMemberCheck.Load(); result != nil && result.alarm != "" {
			alarms = append(alarms, result.alarm)
		}
	}
	if damaged := n.listDamagedChunks(); len(damaged) > 0 {
		alarms = append(alarms, fmt.Sprintf("%d missing or damaged parts of its ledger wait for a peer's copy; the first is %s", len(damaged), damaged[0].FileName))
	}
	return alarms
}
