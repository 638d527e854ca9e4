package catchup

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// Both members have pruned six chunks, and keep the first four of them detached.
func TestRebuildRequiresOtherCopiesOfAPeersDetachedChunks(t *testing.T) {
	f := newCopyFixture(t)
	for _, node := range f.nodes[:2] {
		require.NoError(t, node.chunks.Prune(f.sealed[6].FirstVersion, f.sealed[:4]...))
	}
	getVersions := func(firstIndex, lastIndex int) []chunkstore.VersionRange {
		return []chunkstore.VersionRange{{First: f.sealed[firstIndex].FirstVersion, Last: f.sealed[lastIndex].LastVersion}}
	}
	for name, test := range map[string]struct {
		acceptedLoss          ledger.Version
		ownDetached, expected []chunkstore.VersionRange
	}{
		"wiped":                {expected: getVersions(0, 3)},
		"partly accepted loss": {acceptedLoss: f.sealed[1].LastVersion, expected: getVersions(2, 3)},
		"accepted loss":        {acceptedLoss: f.sealed[3].LastVersion},
		"some own files":       {ownDetached: getVersions(1, 2), expected: append(getVersions(0, 0), getVersions(3, 3)...)},
		"all own files":        {ownDetached: getVersions(0, 4)},
	} {
		check := CopyCheck{Members: f.holders[:2], RequiredCount: 2, FirstAvailableVersion: 1, AcceptedLossVersion: test.acceptedLoss, OwnDetached: test.ownDetached}
		for _, runCheck := range []func(*Survey, context.Context, ledger.Version) error{(*Survey).CheckRebuild, (*Survey).CheckPeerDetachedChunks} {
			var verified []chunkstore.VersionRange
			var archiveErr error
			check.VerifyArchive = func(_ context.Context, versions chunkstore.VersionRange) error {
				verified = append(verified, versions)
				return archiveErr
			}
			require.NoError(t, runCheck(check.SurveyMembers(t.Context()), t.Context(), f.sealed[5].LastVersion), name)
			require.Equal(t, test.expected, verified, "%s: versions read from the archive", name)
			archiveErr = ledger.ErrCorrupt
			require.Equal(t, test.expected != nil, errors.Is(runCheck(check.SurveyMembers(t.Context()), t.Context(), f.sealed[5].LastVersion), ErrTooFewCopies), name)
		}
	}
}

func TestRebuildRequiresOtherCopiesOfPossiblyDetachedVersions(t *testing.T) {
	holder := fixedHolder{holding: chunkstore.Holding{
		FirstVersion: 101, LastVersion: 200, LastExaminedVersion: 200,
		Detached: []chunkstore.VersionRange{{First: 1, Last: 3}}, PossiblyDetached: []chunkstore.VersionRange{{First: 4, Last: 50}},
	}}
	var verified []chunkstore.VersionRange
	check := CopyCheck{RequiredCount: 1, FirstAvailableVersion: 1, AcceptedLossVersion: 10}
	check.Members = append(check.Members, newMember(holder, 1))
	check.VerifyArchive = func(_ context.Context, versions chunkstore.VersionRange) error {
		verified = append(verified, versions)
		return ledger.ErrCorrupt
	}
	err := check.SurveyMembers(t.Context()).CheckPeerDetachedChunks(t.Context(), 100)
	require.Equal(t, []chunkstore.VersionRange{{First: 11, Last: 11}}, verified, "versions read from the archive")
	require.ErrorIs(t, err, ErrTooFewCopies)
	require.ErrorContains(t, err, "versions 11 to 50", "end of the possibly detached range")
}

// The chunks have 10 versions each. The damaged files belong to the first and the third one.
func TestDamagedDetachedFileRequiresOnlyItsOwnArchivedChunk(t *testing.T) {
	holder := fixedHolder{holding: chunkstore.Holding{
		FirstVersion: 101, LastVersion: 200, LastExaminedVersion: 200,
		PossiblyDetached: []chunkstore.VersionRange{{First: 4, Last: 100}, {First: 25, Last: 100}},
	}}
	for lostFirst, isRequired := range map[ledger.Version]bool{1: true, 11: false, 21: true, 41: false} {
		rebuild := CopyCheck{Members: []Member{newMember(holder, 1)}, RequiredCount: 1, FirstAvailableVersion: 1}
		rebuild.VerifyArchive = func(_ context.Context, versions chunkstore.VersionRange) error {
			if versions.First < lostFirst+10 && lostFirst <= versions.Last {
				return ledger.ErrCorrupt
			}
			return nil
		}
		removal := rebuild
		removal.Members = nil
		for index, err := range []error{
			checkRebuild(t, rebuild, 100), rebuild.SurveyMembers(t.Context()).CheckPeerDetachedChunks(t.Context(), 100), removal.CheckRemoval(t.Context(), rebuild.Members[0], 100),
		} {
			require.Equal(t, isRequired, errors.Is(err, ErrTooFewCopies), "refusal of check %d without the chunk of version %d", index, lostFirst)
		}
	}
}
