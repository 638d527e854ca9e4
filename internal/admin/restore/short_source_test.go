package restore

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/ledgercopy"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestRestoreGivesUpHistoryOnlyWithConsent(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(14, 'a')
	location := ledgerfixture.NewLocation(source)
	first := location.Chunks[2].Name.FirstVersion
	location.ReplaceChunk(location.Chunks[1].Name, nil)
	stored, err := ledgercopy.List(t.Context(), ledgerfixture.OpenBucket(t, location.Directory), source.Genesis)
	require.NoError(t, err)
	stored.FullHistoryVersion = 0
	for description, testCase := range map[string]struct {
		completeFromVersion ledger.Version
		hasOlderChunks      bool
		expected            bool
	}{
		"the last run had the chunk":        {1, false, true},
		"the last run skipped the chunk":    {first, true, false},
		"older chunks of an earlier format": {0, true, true},
		"nothing older":                     {0, false, false},
	} {
		copier := &historyCopier{genesis: source.Genesis}
		if stored.CompleteFromVersion = testCase.completeFromVersion; testCase.hasOlderChunks {
			copier.sources = []chunkSource{newArchivedChunkSource(t.Context(), stored.Archive, source.Genesis)}
		}
		actual, err := copier.isHistoryLost(t.Context(), []*ledgercopy.Listing{stored}, first)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, actual, description)
	}
}

func TestGapBeforeAnExpiredSnapshotNeedsNoConsent(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(20, 'a')
	for description, testCase := range map[string]struct {
		removedIndexes   []int
		snapshotVersions []ledger.Version
		expected         bool
	}{
		"no run was a full one":        {[]int{0, 2}, []ledger.Version{190, 200}, false},
		"a full run stored chunk 0":    {[]int{2}, []ledger.Version{190, 200}, true},
		"an older snapshot is present": {[]int{0, 2}, []ledger.Version{40, 200}, true},
		"the previous chunk is listed": {[]int{0}, []ledger.Version{190, 200}, true},
	} {
		location := ledgerfixture.NewLocation(source)
		for _, index := range testCase.removedIndexes {
			location.ReplaceChunk(location.Chunks[index].Name, nil)
		}
		stored, err := ledgercopy.List(t.Context(), ledgerfixture.OpenBucket(t, location.Directory), source.Genesis)
		require.NoError(t, err)
		stored.CompleteFromVersion, stored.FullHistoryVersion, stored.SnapshotVersions = 0, 0, testCase.snapshotVersions
		copier := &historyCopier{genesis: source.Genesis, sources: []chunkSource{newArchivedChunkSource(t.Context(), stored.Archive, source.Genesis)}}
		actual, err := copier.isHistoryLost(t.Context(), []*ledgercopy.Listing{stored}, location.Chunks[3].Name.FirstVersion)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, actual, description)
	}
}

func TestRestoreOutlastsTheBackupsThatDeleteItsTail(t *testing.T) {
	location := ledgerfixture.NewLocation(ledgerfixture.New(t).ExtendLedger(14, 'a'))
	bucket := ledgerfixture.OpenBucket(t, location.Directory)
	stored, err := ledgercopy.List(t.Context(), bucket, location.Genesis)
	require.NoError(t, err)
	// A restore downloads a snapshot between two reads of the chunk with its record.
	content, release, err := stored.ListCopies(stored.FindStart(141))[0].Open()
	require.NoError(t, err)
	defer release()
	for groupCount := range 2 {
		_, err := location.ExtendLedger(1+groupCount, 'a').RunBackup(bucket)
		require.NoError(t, err)
	}
	_, err = io.ReadAll(content)
	require.NoError(t, err)
	result, err := restoreLocation(t.Context(), Options{Target: newDryRun(location.Ledger), Bucket: bucket, Genesis: location.Genesis}, stored, location.Verifier)
	require.NoError(t, err)
	require.EqualValues(t, 140, result.SignedVersion)
}

func TestLaterRunsWithoutHistoryHideNoLostChunk(t *testing.T) {
	for description, testCase := range map[string]struct {
		isDeleted, isRunRecordKept bool
	}{
		"a damaged chunk": {false, false},
		"a deleted chunk": {true, true},
	} {
		location := ledgerfixture.NewLocation(ledgerfixture.New(t).ExtendLedger(14, 'a'))
		bucket := ledgerfixture.OpenBucket(t, location.Directory)
		destination := archive.New(bucket, location.Genesis.LedgerID)
		run, err := destination.ReadLastRun(t.Context())
		require.NoError(t, err)
		if !testCase.isRunRecordKept {
			run = archive.BackupRun{Number: run.Number}
		}
		for index := range ledger.Version(3) {
			run = run.NewSuccessor(location.Genesis, 1000*(index+1), 1000*(index+1)+10)
			require.NoError(t, destination.WriteRun(t.Context(), run))
		}
		if testCase.isDeleted {
			location.ReplaceChunk(location.Chunks[1].Name, nil)
		}
		stored, err := ledgercopy.List(t.Context(), bucket, location.Genesis)
		require.NoError(t, err)
		copier := &historyCopier{genesis: location.Genesis}
		isLost, err := copier.isHistoryLost(t.Context(), []*ledgercopy.Listing{stored}, location.Chunks[2].Name.FirstVersion)
		require.NoError(t, err)
		require.True(t, isLost, description)
	}
}
