package standby

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

const openChunkPattern = "ledger/*.open"

// invertOpenChunkByte counts a negative offset from the end of the file.
func invertOpenChunkByte(t *testing.T, files Directory, offset int) {
	paths, err := filepath.Glob(files.getPath(openChunkPattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[(offset+len(content))%len(content)] ^= 0xff
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))
}

func serveRecords(t *testing.T, source *ledgerfixture.Ledger) *transfer.Cluster {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		first, _ := strconv.Atoi(request.URL.Query().Get("from"))
		_, _ = writer.Write(bytes.Join(source.Frames[first-1:], nil))
	}))
	t.Cleanup(server.Close)
	return transfer.NewCluster(server.Client(), []string{server.URL}, 1<<30)
}

func TestPromotionRepairsDamageThatFollowsThePreparation(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	deleteFile := func(pattern string) func(Directory) {
		return func(files Directory) {
			paths, _ := filepath.Glob(files.getPath(pattern))
			require.NotEmpty(t, paths, pattern)
			require.NoError(t, os.Remove(paths[0]))
		}
	}
	var expected string
	for index, damageFiles := range []func(Directory){
		func(Directory) {}, deleteFile("store/*.sst"), deleteFile(openChunkPattern),
		func(files Directory) { invertOpenChunkByte(t, files, 30) },
		func(files Directory) { invertOpenChunkByte(t, files, -1) },
	} {
		for _, isRestarted := range []bool{false, true} {
			options := newFollowerOptions(t, t.TempDir(), source.Genesis)
			options.Cluster = serveRecords(t, source)
			follower, promotion := preparePromotion(t, options, source, rand.New(rand.NewPCG(0, 0)))
			if damageFiles(follower.files); isRestarted {
				require.NoError(t, follower.Close())
				follower = nil
			}
			scenario := fmt.Sprintf("damage %d, restart %t", index, isRestarted)
			require.NoError(t, CompletePromotion(t.Context(), options, promotion, follower), "damage prevents the promotion: %s", scenario)
			if index == 0 {
				expected = describeMember(t, options.Store.DataDirectory, promotion.Genesis)
			}
			require.Equal(t, expected, describeMember(t, options.Store.DataDirectory, promotion.Genesis), scenario)
		}
	}
}

func TestPromotedNodeWithoutARepairDiscardsItsStateOnlyIfItHasSiblings(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	options := newFollowerOptions(t, t.TempDir(), source.Genesis)
	follower, promotion := preparePromotion(t, options, source, rand.New(rand.NewPCG(0, 0)))
	require.NoError(t, errors.Join(follower.writer.FlushState(), follower.Close()))
	invertOpenChunkByte(t, follower.files, 30)
	require.ErrorIs(t, CompletePromotion(t.Context(), options, promotion, nil), store.ErrDamaged)
	require.DirExists(t, follower.files.getPath(datadir.StoreDirectoryName))

	withSiblings, _, err := ledger.NewGenesis("test", source.Genesis.ChunkSizeBytes, 2, []ledger.NodeID{1, 2, 3}, 3, rand.NewChaCha8([32]byte{2}))
	require.NoError(t, err)
	promotion.Genesis.Members = withSiblings.Members
	for range 2 {
		require.NoError(t, CompletePromotion(t.Context(), options, promotion, nil))
		require.NoDirExists(t, follower.files.getPath(datadir.StoreDirectoryName))
		require.DirExists(t, follower.files.getPath(SupersededLedgerName))
	}
}

// No verification precedes the step prepare of a promotion that accepts loss.
func TestPreparationRefusesADamagedOpenChunk(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	for _, offset := range []int{30, -1} {
		options := newFollowerOptions(t, t.TempDir(), source.Genesis)
		options.NewSibling = func(string) *transfer.Cluster { return serveRecords(t, source) }
		follower, _ := preparePromotion(t, options, source, rand.New(rand.NewPCG(0, 0)))
		held, err := follower.ExecuteStep(t.Context(), StepHold, new(StepRequest), "")
		require.NoError(t, err)
		request := &StepRequest{Version: held.Parent.TransactionID.Version, Root: held.Root}
		prepared, err := follower.ExecuteStep(t.Context(), StepPrepare, request, "")
		require.NoError(t, err)
		require.NotZero(t, prepared.MarkID)
		invertOpenChunkByte(t, follower.files, offset)
		_, err = follower.ExecuteStep(t.Context(), StepPrepare, request, "")
		require.ErrorContains(t, err, "verify the open chunk", "a node with a damaged open chunk was prepared: offset %d", offset)
		require.NoError(t, follower.Close())
	}
}

func TestTruncationKeepsTheKnownEndOfTheLedger(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	for _, isEndKnown := range []bool{false, true} {
		options := newFollowerOptions(t, t.TempDir(), source.Genesis)
		follower, promotion := preparePromotion(t, options, source, rand.New(rand.NewPCG(0, 0)))
		invertOpenChunkByte(t, follower.files, 30)
		expected := &Truncation{}
		if isEndKnown {
			expected.LastVersion = promotion.Genesis.Parent.TransactionID.Version
			require.NoError(t, follower.RecordTruncation())
		}
		require.NoError(t, follower.Close())
		options.Cluster = serveRecords(t, source)
		follower, err := Open(t.Context(), options)
		require.NoError(t, err)
		report, err := follower.describeState()
		require.NoError(t, errors.Join(err, follower.clearTruncation(), follower.Close()))
		require.Equal(t, expected, report.Truncation)
		require.NoFileExists(t, follower.files.getPath(TruncationFileName))
	}
}

// The fixture's flush takes a log index that no replay of the records repeats.
func TestPromotionRefusesARebuiltStoreWithAnotherLogIndex(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	options := newFollowerOptions(t, t.TempDir(), source.Genesis)
	follower, promotion := preparePromotion(t, options, source, rand.New(rand.NewPCG(0, 0)))
	require.NoError(t, errors.Join(follower.Close(), follower.files.removeEntries(datadir.StoreDirectoryName, datadir.SnapshotsDirectoryName)))
	require.ErrorContains(t, CompletePromotion(t.Context(), options, promotion, nil), "expected the prepared")
}
