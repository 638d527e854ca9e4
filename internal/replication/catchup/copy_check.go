package catchup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// surveyTimeout is how long a member has to say where its ledger starts.
	surveyTimeout = 2 * time.Second
	// SurveyInterval separates two such questions to one member.
	SurveyInterval = time.Second
)

// ErrTooFewCopies reports a failed CopyCheck.
var ErrTooFewCopies = errors.New("too few copies of the old chunks")

// ErrSurveyObsolete ends a read of the archive for a silent member that has answered since, or may now hold less.
var ErrSurveyObsolete = errors.New("a silent member has answered, or its held range has changed")

// Member is a possible holder of chunks.
type Member struct {
	Holder
	// GetFirstVersion returns the version from which the member may have every chunk if it does not answer.
	GetFirstVersion func() ledger.Version
}

// CopyCheck is the rule by which a cluster does without one member's copy of a chunk: for the check, the archived
// copy or those of RequiredCount other members were read and authenticated. A marker, a name or a size never counts.
// Pruning, and the end of a deferred copy, are permanent without an operator's request, so they accept only the archive.
type CopyCheck struct {
	// Members keep their copies.
	Members       []Member
	RequiredCount int
	// FirstAvailableVersion starts the ledger.
	FirstAvailableVersion ledger.Version
	// AcceptedLossVersion is the setting accept_loss_through.
	AcceptedLossVersion ledger.Version
	// OwnDetached lists the detached versions of a caller that lacks old chunks, and so is not among Members.
	OwnDetached []chunkstore.VersionRange
	// VerifyArchive reads and authenticates the archived chunks of versions. It is nil without an archive.
	VerifyArchive func(ctx context.Context, versions chunkstore.VersionRange) error
	// WaitForBytes, unless nil, paces the reads of all members.
	WaitForBytes func(ctx context.Context, bytes int) error
	// ResumesFrom, unless zero, is the start of an attempt at the same decision that ran out of time. After RereadBytes, a member
	// omits the files that it has read since then. No older read counts, because a disk can alter a file without a trace.
	ResumesFrom time.Time
	RereadBytes int64
}

// memberCopies is what is known of one member. With err, it may have every version from FirstVersion on.
type memberCopies struct {
	Member
	chunkstore.Holding
	err      error
	isSilent bool
}

func containsVersion(ranges []chunkstore.VersionRange, version ledger.Version) bool {
	return slices.ContainsFunc(ranges, func(held chunkstore.VersionRange) bool { return held.First <= version && version <= held.Last })
}

// mayHave treats an error as no proof that the member lacks version.
func (m *memberCopies) mayHave(version ledger.Version) bool {
	return m.err != nil && version >= m.FirstVersion || containsVersion(slices.Concat(m.Verified, m.WellFormed, m.Unreadable), version)
}

func (m *memberCopies) isObsolete(ctx context.Context) bool {
	return m.isSilent && (m.GetFirstVersion() != m.FirstVersion || !surveyMember(ctx, m.Member).isSilent)
}

func surveyMember(ctx context.Context, member Member) *memberCopies {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	holding, err := queryHolding(ctx, member.Holder, HoldingQuery{})
	if err != nil {
		holding = chunkstore.Holding{FirstVersion: member.GetFirstVersion()}
	}
	return &memberCopies{Member: member, Holding: holding, err: err, isSilent: err != nil}
}

// Survey is a CopyCheck with the answers of its members. It serves one decision, and is not safe for concurrent use.
type Survey struct {
	CopyCheck
	// surveyed is staying, followed by the leaving member if there is one.
	surveyed, staying []*memberCopies
}

// SurveyMembers asks Members, and then leaving, where their files start.
func (c CopyCheck) SurveyMembers(ctx context.Context, leaving ...Member) *Survey {
	members := slices.Concat(c.Members, leaving)
	surveyed := make([]*memberCopies, len(members))
	var queries sync.WaitGroup
	for index, member := range members {
		queries.Go(func() { surveyed[index] = surveyMember(ctx, member) })
	}
	queries.Wait()
	return &Survey{CopyCheck: c, surveyed: surveyed, staying: surveyed[:len(c.Members)]}
}

// CheckRemoval applies the rule to each chunk through version last that leaving may have, and to all of its detached files.
func (c CopyCheck) CheckRemoval(ctx context.Context, leaving Member, last ledger.Version) error {
	survey := c.SurveyMembers(ctx, leaving)
	holder := survey.surveyed[len(c.Members)]
	versions := chunkstore.VersionRange{First: max(holder.FirstVersion, c.FirstAvailableVersion), Last: last}
	survey.verifyMembers(ctx, survey.surveyed, versions)
	if err := survey.checkShortfalls(ctx, holder, versions); err != nil {
		return err
	}
	return survey.checkDetachedFiles(ctx, holder.Detached, c.trimVersionRanges(holder.PossiblyDetached, math.MaxUint64))
}

// GetFirstHeldVersion returns the start of the union of the members' ranges, before which only the archive is left.
func (s *Survey) GetFirstHeldVersion() ledger.Version {
	if s.VerifyArchive == nil || len(s.staying) == 0 {
		return s.FirstAvailableVersion
	}
	first := ledger.Version(math.MaxUint64)
	for _, member := range s.staying {
		first = min(first, member.FirstVersion)
	}
	return max(first, s.FirstAvailableVersion)
}

// CheckRebuild applies the rule to each chunk through version last that some member may have.
func (s *Survey) CheckRebuild(ctx context.Context, last ledger.Version) error {
	versions := chunkstore.VersionRange{First: s.GetFirstHeldVersion(), Last: last}
	s.verifyMembers(ctx, s.staying, versions)
	if err := s.checkShortfalls(ctx, nil, versions); err != nil {
		return err
	}
	return s.CheckPeerDetachedChunks(ctx, last)
}

// CheckArchivedCopies is for versions through AcceptedLossVersion, of which the archive lacks some.
// It requires the archived copy of each chunk through version last that a member shows intact, or may have.
func (s *Survey) CheckArchivedCopies(ctx context.Context, last ledger.Version) error {
	hasAnswer := slices.ContainsFunc(s.staying, func(member *memberCopies) bool { return !member.isSilent })
	if !hasAnswer || last > s.AcceptedLossVersion {
		return fmt.Errorf("%w: no member answers, or version %d follows accept_loss_through, which is %d", ErrTooFewCopies, last, s.AcceptedLossVersion)
	}
	versions := chunkstore.VersionRange{First: s.GetFirstHeldVersion(), Last: last}
	s.verifyMembers(ctx, s.staying, versions)
	for _, member := range s.staying {
		member.WellFormed = nil // The accepted loss also prevents the authentication of their archived copies.
	}
	archiveOnly := *s
	archiveOnly.RequiredCount = math.MaxInt
	return archiveOnly.checkShortfalls(ctx, nil, versions)
}

// CheckPeerDetachedChunks applies the rule to the members' detached files through version last, which the caller cannot copy.
// Those of a silent member are within its range.
func (s *Survey) CheckPeerDetachedChunks(ctx context.Context, last ledger.Version) error {
	var detached, possible []chunkstore.VersionRange
	for _, member := range s.staying {
		for _, held := range s.trimVersionRanges(member.Detached, last) {
			detached = append(detached, subtractVersionRanges(held, detached)...)
		}
		// Each of these ranges belongs to one file, so they may overlap.
		possible = append(possible, s.trimVersionRanges(member.PossiblyDetached, last)...)
	}
	return s.checkDetachedFiles(ctx, detached, possible)
}

// trimVersionRanges omits the versions after last, OwnDetached, and an accepted loss, whose files stay detached permanently.
func (c CopyCheck) trimVersionRanges(ranges []chunkstore.VersionRange, last ledger.Version) (trimmed []chunkstore.VersionRange) {
	for _, held := range ranges {
		held = chunkstore.VersionRange{First: max(held.First, c.FirstAvailableVersion, c.AcceptedLossVersion+1), Last: min(held.Last, last)}
		trimmed = append(trimmed, subtractVersionRanges(held, c.OwnDetached)...)
	}
	return trimmed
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

// checkDetachedFiles applies the rule to detached and possible. A file has records of only one chunk, and VerifyArchive
// reads whole chunks, so the first version of a range of possible selects all that the archive must supply for it.
func (s *Survey) checkDetachedFiles(ctx context.Context, detached, possible []chunkstore.VersionRange) error {
	for index, versions := range slices.Concat(detached, possible) {
		s.verifyMembers(ctx, s.staying, versions)
		holder := &memberCopies{Holding: chunkstore.Holding{Verified: []chunkstore.VersionRange{versions}}}
		for _, short := range s.listShortfalls(holder, versions) {
			archived := short.VersionRange
			if index >= len(detached) {
				archived.Last = archived.First
			}
			if err := s.resolveShortfall(ctx, short, archived); err != nil {
				return fmt.Errorf("%w; a member has them in ledger.detached", err)
			}
		}
	}
	return nil
}

// verifyMembers replaces the members' verified ranges with those within versions.
func (s *Survey) verifyMembers(ctx context.Context, members []*memberCopies, versions chunkstore.VersionRange) {
	var verifications sync.WaitGroup
	for _, member := range members {
		verifications.Go(func() { s.verifyMember(ctx, member, versions) })
	}
	verifications.Wait()
}

func (s *Survey) verifyMember(ctx context.Context, member *memberCopies, versions chunkstore.VersionRange) {
	member.Verified, member.WellFormed, member.Unreadable = nil, nil, nil
	var readBytes int64
	for query := (HoldingQuery{Versions: versions}); member.err == nil && query.Versions.First <= versions.Last; {
		if !s.ResumesFrom.IsZero() && readBytes >= s.RereadBytes {
			query.MaxReadAge = time.Since(s.ResumesFrom)
		}
		var step chunkstore.Holding
		if step, member.err = queryHolding(ctx, member.Holder, query); member.err != nil {
			return
		}
		for _, held := range step.Verified {
			member.Verified = chunkstore.AppendVersionRange(member.Verified, held)
		}
		member.WellFormed = append(member.WellFormed, step.WellFormed...)
		member.Unreadable = append(member.Unreadable, step.Unreadable...)
		query.Versions.First, readBytes = step.LastExaminedVersion+1, readBytes+step.ReadBytes
		if member.err = ctx.Err(); member.err == nil && s.WaitForBytes != nil {
			member.err = s.WaitForBytes(ctx, int(step.ReadBytes))
		}
	}
}

// shortfall is a range of versions for which the staying members have verified too few copies.
type shortfall struct {
	chunkstore.VersionRange
	copyCount int
}

// listShortfalls omits the versions that leaving is known to lack or, if that is nil, those that every member lacks.
func (s *Survey) listShortfalls(leaving *memberCopies, versions chunkstore.VersionRange) (shortfalls []shortfall) {
	holders := s.staying
	if leaving != nil {
		holders = []*memberCopies{leaving}
	}
	starts := []ledger.Version{versions.First, versions.Last + 1}
	for _, member := range slices.Concat(s.staying, holders) {
		if member.err != nil {
			starts = append(starts, member.FirstVersion)
		}
		for _, held := range slices.Concat(member.Verified, member.WellFormed, member.Unreadable) {
			starts = append(starts, held.First, held.Last+1)
		}
	}
	starts = slices.DeleteFunc(starts, func(start ledger.Version) bool { return start < versions.First || start > versions.Last+1 })
	slices.Sort(starts)
	starts = slices.Compact(starts)
	for index := 0; index+1 < len(starts); index++ {
		short := shortfall{VersionRange: chunkstore.VersionRange{First: starts[index], Last: starts[index+1] - 1}}
		// A file that cannot be authenticated as a whole still has readable records. Such files count only in place of others of their kind.
		countsWellFormed := leaving != nil && containsVersion(leaving.WellFormed, short.First)
		if leaving == nil {
			countsWellFormed = !slices.ContainsFunc(holders, func(member *memberCopies) bool { return containsVersion(member.Verified, short.First) })
		}
		for _, member := range s.staying {
			if containsVersion(member.Verified, short.First) || countsWellFormed && containsVersion(member.WellFormed, short.First) {
				short.copyCount++
			}
		}
		if short.copyCount < s.RequiredCount && slices.ContainsFunc(holders, func(member *memberCopies) bool { return member.mayHave(short.First) }) {
			shortfalls = append(shortfalls, short)
		}
	}
	return shortfalls
}

func (s *Survey) checkShortfalls(ctx context.Context, leaving *memberCopies, versions chunkstore.VersionRange) error {
	for _, short := range s.listShortfalls(leaving, versions) {
		if err := s.resolveShortfall(ctx, short, short.VersionRange); err != nil {
			return err
		}
	}
	return nil
}

// resolveShortfall accepts short if the archive supplies the versions archived. Its error matches ErrTooFewCopies.
func (s *Survey) resolveShortfall(ctx context.Context, short shortfall, archived chunkstore.VersionRange) error {
	err := fmt.Errorf("%w: versions %d to %d have %d verified copies on other members, expected %d", ErrTooFewCopies, short.First, short.Last, short.copyCount, s.RequiredCount)
	if s.VerifyArchive == nil {
		return err
	} else if archiveErr := s.ReadArchive(ctx, archived); archiveErr != nil {
		return fmt.Errorf("%w, and the archive did not supply them (%w)", err, archiveErr)
	}
	return nil
}

// ReadArchive is VerifyArchive until the survey is obsolete, because the range of a silent member can take hours to read.
func (s *Survey) ReadArchive(ctx context.Context, versions chunkstore.VersionRange) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() {
		for timing.SleepContext(ctx, SurveyInterval) {
			if slices.ContainsFunc(s.surveyed, func(member *memberCopies) bool { return member.isObsolete(ctx) }) {
				cancel(ErrSurveyObsolete)
			}
		}
	})
	err := s.VerifyArchive(ctx, versions)
	if err != nil && errors.Is(context.Cause(ctx), ErrSurveyObsolete) {
		return ErrSurveyObsolete
	}
	return err
}
