package catchup

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

// The other member has pruned the first four chunks.
func TestSilentMemberRequiresOtherCopiesOfExactlyItsDeclaredRange(t *testing.T) {
	f := newCopyFixture(t)
	require.NoError(t, f.nodes[0].chunks.Prune(f.sealed[4].FirstVersion))
	lastPruned := f.sealed[3].LastVersion
	for _, holder := range []Holder{silentHolder{}, startUnavailableServer(t)} {
		for _, declared := range []ledger.Version{1, f.sealed[2].FirstVersion, lastPruned + 1, math.MaxUint64} {
			for _, archiveErr := range []error{nil, ledger.ErrCorrupt} {
				var expected, actual []chunkstore.VersionRange
				if declared <= lastPruned {
					expected = []chunkstore.VersionRange{{First: declared, Last: lastPruned}}
				}
				silent := newMember(holder, declared)
				removal := CopyCheck{Members: f.holders[:1], RequiredCount: 1, FirstAvailableVersion: 1}
				removal.VerifyArchive = func(_ context.Context, versions chunkstore.VersionRange) error {
					actual = append(actual, versions)
					return archiveErr
				}
				rebuild, isRefused := removal, expected != nil && archiveErr != nil
				rebuild.Members = []Member{f.holders[0], silent}

				require.Equal(t, isRefused, errors.Is(removal.CheckRemoval(t.Context(), silent, f.last), ErrTooFewCopies), "refusal of the removal of a possible holder")
				require.Equal(t, expected, actual, "versions that the removal reads from the archive")
				actual = nil
				require.Equal(t, isRefused, errors.Is(checkRebuild(t, rebuild, f.last), ErrTooFewCopies), "refusal of the readiness")
				require.Equal(t, expected, actual, "versions that the rebuild reads from the archive")
				require.Equal(t, min(declared, lastPruned+1), rebuild.SurveyMembers(t.Context()).GetFirstHeldVersion(), "end of the copy")
			}
		}
	}
}

// The reference decides each version by itself.
func TestCopyCheckMatchesAReferenceOnRandomHoldings(t *testing.T) {
	const last = 12
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var members []Member
		var mayHave, hasVerified [4][last + 1]bool
		for index := range mayHave {
			holding, isSilent := chunkstore.Holding{FirstVersion: 1 + ledger.Version(random.IntN(last+1)), LastVersion: last}, random.IntN(3) == 0
			for version := holding.FirstVersion; version <= last; version++ {
				if hasVerified[index][version] = !isSilent && random.IntN(8) > 0; hasVerified[index][version] {
					holding.Verified = chunkstore.AppendVersionRange(holding.Verified, chunkstore.VersionRange{First: version, Last: version})
				}
				mayHave[index][version] = isSilent || hasVerified[index][version]
			}
			// The declaration of a member that answers has no effect.
			if members = append(members, newMember(fixedHolder{holding: holding}, 1)); isSilent {
				members[index] = newMember(silentHolder{}, holding.FirstVersion)
			}
		}
		var expectedRemoval, expectedRebuild, actual []ledger.Version
		check := CopyCheck{Members: members[:3], RequiredCount: 2, FirstAvailableVersion: 1}
		check.VerifyArchive = func(_ context.Context, versions chunkstore.VersionRange) error {
			for version := versions.First; version <= versions.Last; version++ {
				actual = append(actual, version)
			}
			return nil
		}
		for version := ledger.Version(1); version <= last; version++ {
			first, second, third := hasVerified[0][version], hasVerified[1][version], hasVerified[2][version]
			if first && second || first && third || second && third {
				continue
			}
			if mayHave[3][version] {
				expectedRemoval = append(expectedRemoval, version)
			}
			if mayHave[0][version] || mayHave[1][version] || mayHave[2][version] {
				expectedRebuild = append(expectedRebuild, version)
			}
		}
		require.NoError(t, check.CheckRemoval(t.Context(), members[3], last))
		require.Equal(t, expectedRemoval, actual, "seed %d: versions that the removal reads from the archive", seed)
		actual = nil
		require.NoError(t, checkRebuild(t, check, last))
		require.Equal(t, expectedRebuild, actual, "seed %d: versions that the rebuild reads from the archive", seed)
	}
}

// returningHolder is silent until hasReturned is set.
type returningHolder struct{ hasReturned atomic.Bool }

func (h *returningHolder) OpenHolding(ctx context.Context, query HoldingQuery) (io.ReadCloser, error) {
	if h.hasReturned.Load() {
		return fixedHolder{holding: chunkstore.Holding{FirstVersion: 100}}.OpenHolding(ctx, query)
	}
	return silentHolder{}.OpenHolding(ctx, query)
}

func TestArchiveReadEndsWhenTheSilentMemberIsRemovedOrAnswers(t *testing.T) {
	for _, name := range []string{"removed", "answers", "unchanged"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var declared atomic.Uint64
			holder := new(returningHolder)
			check := CopyCheck{Members: []Member{{holder, func() ledger.Version { return ledger.Version(declared.Load()) }}}}
			timeout := map[bool]int{true: 3, false: 30}[name == "unchanged"]
			check.VerifyArchive = func(ctx context.Context, _ chunkstore.VersionRange) error {
				if holder.hasReturned.Store(name == "answers"); name == "removed" {
					declared.Store(math.MaxUint64)
				}
				select {
				case <-ctx.Done():
					return ctx.Err()
				case <-time.After(time.Duration(timeout) * SurveyInterval):
					return nil
				}
			}
			err := check.SurveyMembers(t.Context()).ReadArchive(t.Context(), chunkstore.VersionRange{First: 1, Last: 99})
			require.Equal(t, name != "unchanged", errors.Is(err, ErrSurveyObsolete), "result of the archive read: %v", err)
		})
	}
}

func TestReceiverDeclaresItsFirstVersionBeforeItCopies(t *testing.T) {
	h, source, peer := newDeferringFixture(t)
	node := h.newNode(t, 0)
	options := node.getOptions(peer)
	options.DeclareFiles = func(context.Context, *chunkstore.Store) error { return errors.New("no leader") }
	require.ErrorIs(t, Run(t.Context(), options), ErrNoSource, "the copy precedes its declaration")
	node.openFiles()
	require.True(t, node.chunks.IsNew(), "the copy precedes its declaration")
	node.closeFiles()

	var declared []ledger.Version
	options.DeclareFiles = func(_ context.Context, chunks *chunkstore.Store) error {
		declared = append(declared, chunks.GetFirstLocalVersion())
		return nil
	}
	require.NoError(t, Run(t.Context(), options))
	require.Equal(t, []ledger.Version{1}, declared)
	node.requireEqual(source)
}
