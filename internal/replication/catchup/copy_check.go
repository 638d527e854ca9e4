package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// surveyTimeout is how long a member has to say where its ledger starts.
const surveyTimeout = 2 * time.Second

// ErrTooFewCopies reports a failed CopyCheck.
var ErrTooFewCopies = errors.New("too few copies of the old chunks")

// CopyCheck is the rule by which a cluster does without one member's copy of a chunk: for the check, the archived
// copy or those of RequiredCount other members were read and authenticated. A marker, a name or a size never counts.
// Pruning, and the end of a deferred copy, are permanent without an operator's request, so they accept only the archive.
type CopyCheck struct {
	// Members keep their copies.
	Members []Holder
	// Leaving is the member whose copies go. It is nil if they are already lost, as after the wipe of a disk.
	Leaving Holder
	// IsLeavingConnected shows that a silent Leaving is only slow or partly cut off, so it may have every chunk.
	IsLeavingConnected bool
	// MayLeavingReconnect makes an unreachable Leaving a possible holder of every chunk after AcceptedLossVersion.
	MayLeavingReconnect bool
	// IsLeavingDiskLost is the operator's statement that an unreachable Leaving has no copies, so its removal needs no others.
	IsLeavingDiskLost bool
	RequiredCount     int
	// FirstAvailableVersion starts the ledger.
	FirstAvailableVersion ledger.Version
	// AcceptedLossVersion ends the versions that no member of an earlier release is assumed to have.
	AcceptedLossVersion ledger.Version
	// OwnDetached lists the detached versions of a caller that lacks old chunks, and so is not among Members.
	OwnDetached []chunkstore.VersionRange
	// VerifyArchive reads and authenticates the archived chunks of versions. It is nil without an archive.
	VerifyArchive func(ctx context.Context, versions chunkstore.VersionRange) error
	// WaitForBytes, unless nil, paces the reads of all members.
	WaitForBytes func(ctx context.Context, bytes int) error
	// Silences, unless nil, makes a silent peer a possible holder of every chunk until it is lost, and then of those after AcceptedLossVersion.
	Silences *SilenceTracker
}

// memberCopies is what is known of one member. With err, it may have more than Verified.
type memberCopies struct {
	holder Holder
	chunkstore.Holding
	err error
	// isAwaited is set for a silent member that may soon answer or be lost.
	isAwaited bool
	// isAssumedHolder is set instead for a running member that has been silent for membership.SilentMemberTimeout.
	// It may have every chunk, and only the archive or other members can replace those copies.
	isAssumedHolder bool
	// isUnreachable is set instead for a member that SilenceTracker.IsLost reports. It may only be stopped or partitioned,
	// so it may have every chunk after AcceptedLossVersion.
	isUnreachable bool
	// lastAbsentVersion, for a member of an earlier release, ends the versions that it has shown to lack.
	lastAbsentVersion ledger.Version
}

func hasAwaitedMember(members []*memberCopies) bool {
	return slices.ContainsFunc(members, func(member *memberCopies) bool { return member.isAwaited })
}

func (m *memberCopies) hasVerified(version ledger.Version) bool {
	return slices.ContainsFunc(m.Verified, func(held chunkstore.VersionRange) bool { return held.First <= version && version <= held.Last })
}

func (m *memberCopies) hasWellFormed(version ledger.Version) bool {
	return slices.ContainsFunc(m.WellFormed, func(held chunkstore.VersionRange) bool { return held.First <= version && version <= held.Last })
}

func (m *memberCopies) hasUnreadable(version ledger.Version) bool {
	return slices.ContainsFunc(m.Unreadable, func(held chunkstore.VersionRange) bool { return held.First <= version && version <= held.Last })
}

func (m *memberCopies) isEarlierRelease() bool {
	return errors.Is(m.err, errEarlierRelease)
}

func (m *memberCopies) isSilent() bool {
	return m.FirstVersion == 0 && !m.isEarlierRelease()
}

// classifySilence records the survey, and sets isAwaited, isAssumedHolder or isUnreachable for a silent member.
func (m *memberCopies) classifySilence(silences *SilenceTracker, peerID ledger.NodeID, now time.Time) {
	silence := silences.recordSurvey(peerID, m.isSilent(), now)
	hasAnswered := errors.Is(m.err, errPeerUnavailable)
	if m.isSilent() && (hasAnswered || !silences.IsLost(peerID, now)) {
		m.isAssumedHolder = silence >= membership.SilentMemberTimeout && silences.getRecentProbes(peerID, now).result == Reachable
		m.isAwaited = !m.isAssumedHolder
	} else {
		m.isUnreachable = m.isSilent()
	}
}

func (c *CopyCheck) surveyMembers(ctx context.Context, holders []Holder, last ledger.Version) []*memberCopies {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var members []*memberCopies
	var queries sync.WaitGroup
	for _, holder := range holders {
		member := &memberCopies{holder: holder}
		members = append(members, member)
		queries.Go(func() {
			member.Holding, member.err = queryHolding(ctx, holder, HoldingQuery{})
			peer, isPeer := holder.(Client)
			if isPeer && member.isEarlierRelease() && c.VerifyArchive != nil && c.Leaving == nil && lacksVersion(ctx, peer, last) {
				member.lastAbsentVersion = last
			}
			if isPeer && c.Silences != nil {
				member.classifySilence(c.Silences, peer.PeerID, time.Now())
			}
		})
	}
	queries.Wait()
	return members
}

// lacksVersion reports whether a peer of an earlier release serves its recent chunks, but not version. Such a peer does
// not say where its files start, and serves pruned chunks from the archive. Its files are contiguous, so it lacks the earlier ones too.
func lacksVersion(ctx context.Context, peer Client, version ledger.Version) bool {
	if _, err := readChunkRange(ctx, peer, version, 0, nil); err == nil || readFrames(ctx, peer, chunkstore.VersionRange{First: version, Last: version}) == nil {
		return false
	}
	stream, err := peer.OpenRecentStart(ctx)
	if errors.Is(err, errEarlierRelease) {
		stream, err = peer.OpenLedgerStart(ctx)
	}
	return err == nil && stream.Close() == nil
}

// FindFirstHeldVersion returns the version before which Members have pruned everything, so that only the
// archive is left. isFinal is false while a silent member, which may have earlier chunks, is awaited.
// last is the newest version that the caller lacks.
func (c *CopyCheck) FindFirstHeldVersion(ctx context.Context, last ledger.Version) (first ledger.Version, isFinal bool) {
	members := c.surveyMembers(ctx, c.Members, last)
	return c.getFirstHeldVersion(members), !hasAwaitedMember(members)
}

// getFirstRequiredVersion returns the first version of the ledger after AcceptedLossVersion.
func (c *CopyCheck) getFirstRequiredVersion() ledger.Version {
	return max(c.FirstAvailableVersion, c.AcceptedLossVersion+1)
}

func (c *CopyCheck) getFirstHeldVersion(members []*memberCopies) ledger.Version {
	first, hasPruned := ledger.Version(math.MaxUint64), false
	for _, member := range members {
		switch {
		case member.err == nil:
			first, hasPruned = min(first, member.FirstVersion), hasPruned || !member.IsDeferred
		case member.isAssumedHolder:
			return c.FirstAvailableVersion
		case member.isUnreachable:
			first = min(first, c.getFirstRequiredVersion())
		case member.isEarlierRelease():
			first, hasPruned = min(first, max(c.FirstAvailableVersion, c.AcceptedLossVersion+1, member.lastAbsentVersion+1)), true
		}
	}
	isUnknown := !hasPruned && slices.ContainsFunc(members, (*memberCopies).isSilent)
	if c.VerifyArchive == nil || isUnknown || len(members) == 0 {
		return c.FirstAvailableVersion
	}
	return first
}

// CheckVersions applies the rule to each chunk through version last of which some member may have a copy. Its error matches ErrTooFewCopies.
func (c *CopyCheck) CheckVersions(ctx context.Context, last ledger.Version) error {
	holders := c.Members
	if c.Leaving != nil {
		holders = append(slices.Clip(holders), c.Leaving)
	}
	members := c.surveyMembers(ctx, holders, last)
	staying, versions := members[:len(c.Members)], chunkstore.VersionRange{First: c.getFirstHeldVersion(members), Last: last}
	if c.VerifyArchive != nil && hasAwaitedMember(members) {
		// A read of the whole archive must not outlast the wait that it replaces.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, membership.SilentMemberTimeout)
		defer cancel()
		versions.First = c.FirstAvailableVersion
	}
	var leaving *memberCopies
	if c.Leaving != nil {
		if leaving = members[len(staying)]; leaving.err == nil {
			versions.First = max(leaving.FirstVersion, c.FirstAvailableVersion)
		} else if leaving.isSilent() && c.isLeavingRunning(leaving) {
			versions.First = min(versions.First, max(c.FirstAvailableVersion, c.AcceptedLossVersion+1))
		} else if leaving.isSilent() {
			if c.IsLeavingDiskLost {
				return nil
			}
			versions.First = c.getFirstHeldVersion(slices.DeleteFunc(slices.Clone(staying), (*memberCopies).isEarlierRelease))
			if c.MayLeavingReconnect {
				versions.First = min(versions.First, c.getFirstRequiredVersion())
			}
		}
	}
	var verifications sync.WaitGroup
	for _, member := range members {
		verifications.Go(func() { c.verifyMember(ctx, member, versions) })
	}
	verifications.Wait()
	for _, short := range c.listShortfalls(staying, leaving, versions) {
		if err := c.findOtherCopies(ctx, staying, short); err != nil {
			return err
		}
	}
	if leaving == nil {
		return c.checkDetachedFiles(ctx, staying, c.listPeerDetachedVersions(staying, last), c.listPossiblyDetachedVersions(last, staying...))
	}
	return c.checkDetachedFiles(ctx, staying, leaving.Detached, c.listPossiblyDetachedVersions(math.MaxUint64, leaving))
}

// isLeavingRunning distinguishes a silent leaving member that may have every chunk from a lost disk.
func (c *CopyCheck) isLeavingRunning(leaving *memberCopies) bool {
	return errors.Is(leaving.err, errPeerUnavailable) || c.IsLeavingConnected
}

// CheckArchivedCopies is for versions through AcceptedLossVersion. It requires the archived copy of each chunk through version
// last that a member shows intact. It fails unless every member has answered in full, or one has and the others are lost.
func (c *CopyCheck) CheckArchivedCopies(ctx context.Context, last ledger.Version) error {
	members := slices.DeleteFunc(c.surveyMembers(ctx, c.Members, last), func(member *memberCopies) bool {
		return member.isSilent() && !member.isAwaited && !member.isAssumedHolder
	})
	if len(members) == 0 || last > c.AcceptedLossVersion {
		return fmt.Errorf("%w: %d members answer for version %d, and accept_loss_through is %d", ErrTooFewCopies, len(members), last, c.AcceptedLossVersion)
	}
	versions := chunkstore.VersionRange{First: c.getFirstHeldVersion(members), Last: last}
	for _, member := range members {
		c.verifyMember(ctx, member, versions)
		member.WellFormed = nil // The accepted loss also prevents the authentication of their archived copies.
	}
	// No number of copies on members replaces the archived one.
	for _, held := range (&CopyCheck{RequiredCount: math.MaxInt}).listShortfalls(members, nil, versions) {
		if err := c.VerifyArchive(ctx, held.VersionRange); err != nil {
			return err
		}
	}
	return nil
}

// CheckPeerDetachedChunks applies the rule to the detached chunks of Members through version last, which the caller cannot copy.
func (c *CopyCheck) CheckPeerDetachedChunks(ctx context.Context, last ledger.Version) error {
	members := c.surveyMembers(ctx, c.Members, last)
	if hasAwaitedMember(members) {
		return fmt.Errorf("%w: a member did not list its detached chunks", ErrTooFewCopies)
	}
	return c.checkDetachedFiles(ctx, members, c.listPeerDetachedVersions(members, last), c.listPossiblyDetachedVersions(last, members...))
}

// listPeerDetachedVersions returns each version through last that is detached on one of members, once.
// It omits OwnDetached, and an accepted loss, whose files stay detached permanently.
func (c *CopyCheck) listPeerDetachedVersions(members []*memberCopies, last ledger.Version) (detached []chunkstore.VersionRange) {
	first := max(c.FirstAvailableVersion, c.AcceptedLossVersion+1)
	for _, member := range members {
		for _, held := range member.Detached {
			held = chunkstore.VersionRange{First: max(held.First, first), Last: min(held.Last, last)}
			detached = append(detached, subtractVersionRanges(held, slices.Concat(c.OwnDetached, detached))...)
		}
	}
	return detached
}

// listPossiblyDetachedVersions omits the same versions as listPeerDetachedVersions. Each range belongs to one file, so they may overlap.
func (c *CopyCheck) listPossiblyDetachedVersions(last ledger.Version, members ...*memberCopies) (possible []chunkstore.VersionRange) {
	for _, member := range members {
		for _, held := range member.PossiblyDetached {
			held = chunkstore.VersionRange{First: max(held.First, c.FirstAvailableVersion, c.AcceptedLossVersion+1), Last: min(held.Last, last)}
			possible = append(possible, subtractVersionRanges(held, c.OwnDetached)...)
		}
	}
	return possible
}

// checkDetachedFiles applies the rule to detached and possible. A file has records of only one chunk, and VerifyArchive
// reads whole chunks, so the first version of a range of possible selects all that the archive must supply for it.
func (c *CopyCheck) checkDetachedFiles(ctx context.Context, staying []*memberCopies, detached, possible []chunkstore.VersionRange) error {
	if err := c.checkDetachedChunks(ctx, staying, detached); err != nil {
		return err
	}
	firstChunkCheck := *c
	if c.VerifyArchive != nil {
		firstChunkCheck.VerifyArchive = func(ctx context.Context, versions chunkstore.VersionRange) error {
			return c.VerifyArchive(ctx, chunkstore.VersionRange{First: versions.First, Last: versions.First})
		}
	}
	return firstChunkCheck.checkDetachedChunks(ctx, staying, possible)
}

// subtractVersionRanges returns the nonempty parts of versions that are in none of excluded.
func subtractVersionRanges(versions chunkstore.VersionRange, excluded []chunkstore.VersionRange) []chunkstore.VersionRange {
	if versions.First > versions.Last {
		return nil
	}
	for index, other := range excluded {
		if other.First <= versions.Last && versions.First <= other.Last {
			before := subtractVersionRanges(chunkstore.VersionRange{First: versions.First, Last: other.First - 1}, excluded[index+1:])
			return append(before, subtractVersionRanges(chunkstore.VersionRange{First: other.Last + 1, Last: versions.Last}, excluded[index+1:])...)
		}
	}
	return []chunkstore.VersionRange{versions}
}

// checkDetachedChunks applies the rule to detached, which some member has in ledger.detached.
func (c *CopyCheck) checkDetachedChunks(ctx context.Context, staying []*memberCopies, detached []chunkstore.VersionRange) error {
	for _, versions := range detached {
		for _, member := range staying {
			member.Verified = nil
			c.verifyMember(ctx, member, versions)
		}
		holder := &memberCopies{Holding: chunkstore.Holding{Verified: []chunkstore.VersionRange{versions}}}
		for _, short := range c.listShortfalls(staying, holder, versions) {
			if err := c.findOtherCopies(ctx, staying, short); err != nil {
				return fmt.Errorf("%w; a member has them in ledger.detached", err)
			}
		}
	}
	return nil
}

// CheckReplacedMember applies the rule to the detached chunks of Leaving, which its replacement cannot copy.
// If Leaving runs but does not list them, the rule applies to each chunk through version last.
func (c *CopyCheck) CheckReplacedMember(ctx context.Context, last ledger.Version) error {
	members := c.surveyMembers(ctx, append(slices.Clip(c.Members), c.Leaving), 0)
	leaving := members[len(c.Members)]
	if leaving.isAwaited {
		return fmt.Errorf("%w: the replaced node did not answer: %w", ErrTooFewCopies, leaving.err)
	} else if leaving.isAssumedHolder {
		removal := *c
		removal.IsLeavingConnected = true
		return removal.CheckVersions(ctx, last)
	}
	return c.checkDetachedFiles(ctx, members[:len(c.Members)], leaving.Detached, c.listPossiblyDetachedVersions(math.MaxUint64, leaving))
}

func (c *CopyCheck) verifyMember(ctx context.Context, member *memberCopies, versions chunkstore.VersionRange) {
	for query := (HoldingQuery{Versions: versions}); member.err == nil && query.Versions.First <= versions.Last; {
		var step chunkstore.Holding
		if step, member.err = queryHolding(ctx, member.holder, query); member.err != nil {
			return
		}
		for _, held := range step.Verified {
			member.Verified = chunkstore.AppendVersionRange(member.Verified, held)
		}
		member.WellFormed = append(member.WellFormed, step.WellFormed...)
		member.Unreadable = append(member.Unreadable, step.Unreadable...)
		query.Versions.First, query.ReadBytes = step.LastExaminedVersion+1, query.ReadBytes+step.ReadBytes
		if member.err = ctx.Err(); member.err == nil && c.WaitForBytes != nil {
			member.err = c.WaitForBytes(ctx, int(step.ReadBytes))
		}
	}
}

// shortfall is a range of versions for which the staying members have verified too few copies.
type shortfall struct {
	chunkstore.VersionRange
	copyCount int
}

// listShortfalls omits the versions that leaving is known to lack, and those that no member can supply.
func (c *CopyCheck) listShortfalls(staying []*memberCopies, leaving *memberCopies, versions chunkstore.VersionRange) (shortfalls []shortfall) {
	starts := []ledger.Version{versions.First, versions.Last + 1}
	for _, member := range append(slices.Clip(staying), leaving) {
		if member == nil {
			continue
		}
		for _, held := range slices.Concat(member.Verified, member.WellFormed, member.Unreadable) {
			starts = append(starts, held.First, held.Last+1)
		}
	}
	starts = slices.DeleteFunc(starts, func(start ledger.Version) bool { return start < versions.First || start > versions.Last+1 })
	slices.Sort(starts)
	starts = slices.Compact(starts)
	for index := 0; index+1 < len(starts); index++ {
		short, mayExist := shortfall{VersionRange: chunkstore.VersionRange{First: starts[index], Last: starts[index+1] - 1}}, false
		// A file that leaving cannot authenticate as a whole still has readable records. Only such a file is replaced by others of its kind.
		isWellFormed := leaving != nil && leaving.hasWellFormed(short.First)
		if leaving == nil {
			// Unless a member authenticates the chunk, the well-formed files are its only copies.
			isWellFormed = !slices.ContainsFunc(staying, func(member *memberCopies) bool { return member.hasVerified(short.First) })
		}
		for _, member := range staying {
			mayExist = mayExist || member.err != nil || member.hasUnreadable(short.First)
			if member.hasVerified(short.First) || isWellFormed && member.hasWellFormed(short.First) {
				short.copyCount, mayExist = short.copyCount+1, true
			}
		}
		if leaving != nil && leaving.err == nil {
			mayExist = leaving.hasVerified(short.First) || isWellFormed || leaving.hasUnreadable(short.First)
		} else if leaving != nil {
			// Only a member that gave no answer at all can count as a lost disk.
			mayExist = mayExist || !leaving.isSilent() || c.isLeavingRunning(leaving) || c.MayLeavingReconnect && short.Last > c.AcceptedLossVersion
		}
		if mayExist && short.copyCount < c.RequiredCount {
			shortfalls = append(shortfalls, short)
		}
	}
	return shortfalls
}

// findOtherCopies reads the archive and, before a removal, the records of the members of an earlier release.
func (c *CopyCheck) findOtherCopies(ctx context.Context, staying []*memberCopies, short shortfall) error {
	var archiveReason string
	if c.VerifyArchive != nil {
		err := c.VerifyArchive(ctx, short.VersionRange)
		if err == nil {
			return nil
		}
		archiveReason = fmt.Sprintf(", and the archive did not supply them (%v)", err)
	}
	for _, member := range staying {
		if peer, isPeer := member.holder.(Peer); isPeer && c.Leaving != nil && member.isEarlierRelease() && readFrames(ctx, peer, short.VersionRange) == nil {
			if short.copyCount++; short.copyCount == c.RequiredCount {
				return nil
			}
		}
	}
	return fmt.Errorf("%w: versions %d to %d have %d verified copies on other members, expected %d%s",
		ErrTooFewCopies, short.First, short.Last, short.copyCount, c.RequiredCount, archiveReason)
}

// readFrames relies on the peer, which verifies each frame that it sends and aborts the stream at a damaged one.
func readFrames(ctx context.Context, peer Peer, versions chunkstore.VersionRange) error {
	stream, err := peer.OpenFrames(ctx, versions.First, versions.Last)
	if err != nil {
		return err
	}
	defer stream.Close()
	_, err = io.Copy(io.Discard, stream)
	return err
}
