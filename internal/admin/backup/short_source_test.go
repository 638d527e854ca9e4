package backup

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

func (l *testLedger) getLastCheckpoint() []byte {
	var record ledger.Record
	require.NoError(l.t, record.DecodeBody(l.frames[len(l.frames)-1][ledger.FrameHeaderBytes:]))
	return record.Payload
}

func TestSourceMustContainTheKeptCheckpoint(t *testing.T) {
	earlier := newTestLedger(t).extendLedger(3, 'a')
	location := newTestLocation(earlier.extendLedger(5, 'a'))
	for kept, expectedError := range map[*testLedger]string{
		earlier: "", location.testLedger: "", location.extendLedger(1, 'a'): "omit --checkpoint", earlier.extendLedger(2, 'b'): "not authentic",
	} {
		target := location.newDryRun()
		target.Checkpoint = kept.getLastCheckpoint()
		_, recoverErr := location.runRecover(RecoverOptions{Target: target}, location.chunks)
		failures := []error{recoverErr}
		for _, version := range []ledger.Version{0, 15} {
			_, err := Restore(t.Context(), RestoreOptions{Target: target, Bucket: openTestBucket(t, location.directory), Genesis: location.genesis, Version: version})
			failures = append(failures, err)
		}
		for _, err := range failures {
			if expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, expectedError)
			}
		}
	}
}

func TestRestoreGivesUpHistoryOnlyWithConsent(t *testing.T) {
	source := newTestLedger(t).extendLedger(14, 'a')
	location := newTestLocation(source)
	first := location.chunks[2].name.FirstVersion
	location.replaceChunk(location.chunks[1].name, nil)
	stored, err := listStoredLedger(t.Context(), openTestBucket(t, location.directory), source.genesis)
	require.NoError(t, err)
	stored.fullHistoryVersion = 0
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
		copier := &historyCopier{genesis: source.genesis}
		if stored.completeFromVersion = testCase.completeFromVersion; testCase.hasOlderChunks {
			copier.sources = []chunkSource{newArchivedChunkSource(t.Context(), stored.archive, source.genesis)}
		}
		actual, err := copier.isHistoryLost(t.Context(), []*storedLedger{stored}, first)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, actual, description)
	}
}

func TestGapBeforeAnExpiredSnapshotNeedsNoConsent(t *testing.T) {
	source := newTestLedger(t).extendLedger(20, 'a')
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
		location := newTestLocation(source)
		for _, index := range testCase.removedIndexes {
			location.replaceChunk(location.chunks[index].name, nil)
		}
		stored, err := listStoredLedger(t.Context(), openTestBucket(t, location.directory), source.genesis)
		require.NoError(t, err)
		stored.completeFromVersion, stored.fullHistoryVersion, stored.snapshotVersions = 0, 0, testCase.snapshotVersions
		copier := &historyCopier{genesis: source.genesis, sources: []chunkSource{newArchivedChunkSource(t.Context(), stored.archive, source.genesis)}}
		actual, err := copier.isHistoryLost(t.Context(), []*storedLedger{stored}, location.chunks[3].name.FirstVersion)
		require.NoError(t, err)
		require.Equal(t, testCase.expected, actual, description)
	}
}

func TestRestoreOutlastsTheBackupsThatDeleteItsTail(t *testing.T) {
	location := newTestLocation(newTestLedger(t).extendLedger(14, 'a'))
	bucket := openTestBucket(t, location.directory)
	stored, err := listStoredLedger(t.Context(), bucket, location.genesis)
	require.NoError(t, err)
	// A restore downloads a snapshot between two reads of the chunk with its record.
	content, release, err := stored.listCopies(stored.findStart(141))[0].open()
	require.NoError(t, err)
	defer release()
	for groupCount := range 2 {
		_, err := location.extendLedger(1+groupCount, 'a').runBackup(bucket)
		require.NoError(t, err)
	}
	_, err = io.ReadAll(content)
	require.NoError(t, err)
	result, err := restoreLocation(t.Context(), RestoreOptions{Target: location.newDryRun(), Bucket: bucket, Genesis: location.genesis}, stored, location.verifier)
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
		location := newTestLocation(newTestLedger(t).extendLedger(14, 'a'))
		bucket := openTestBucket(t, location.directory)
		destination := archive.New(bucket, location.genesis.LedgerID)
		run, err := destination.ReadLastRun(t.Context())
		require.NoError(t, err)
		if !testCase.isRunRecordKept {
			run = archive.BackupRun{Number: run.Number}
		}
		for index := range ledger.Version(3) {
			run = run.NewSuccessor(location.genesis, 1000*(index+1), 1000*(index+1)+10)
			require.NoError(t, destination.WriteRun(t.Context(), run))
		}
		if testCase.isDeleted {
			location.replaceChunk(location.chunks[1].name, nil)
		}
		stored, err := listStoredLedger(t.Context(), bucket, location.genesis)
		require.NoError(t, err)
		copier := &historyCopier{genesis: location.genesis}
		isLost, err := copier.isHistoryLost(t.Context(), []*storedLedger{stored}, location.chunks[2].name.FirstVersion)
		require.NoError(t, err)
		require.True(t, isLost, description)
	}
}

func TestRecoverNeedsConsentToEndBeforeItsHistory(t *testing.T) {
	earlier := newTestLedger(t).extendLedger(14, 'a')
	survivor := earlier.buildChunks(damageVersions())
	source := earlier.extendLedger(1, 'a')
	for _, evidence := range []string{"run", "snapshot", "none"} {
		location := newTestLocation(source)
		paths := location.listPaths("tails/*")
		if evidence != "run" {
			paths = append(paths, location.listPaths("runs/*")...)
		}
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		bucket := openTestBucket(t, location.directory)
		if evidence == "snapshot" {
			path := filepath.Join(location.directory, source.genesis.LedgerID, "snapshots", fmt.Sprintf("%020d.json", location.getLastVersion()-1))
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, nil, 0o600))
		}
		options := RecoverOptions{Target: Target{HistoryBuckets: []objectstore.Bucket{bucket}}}
		_, err := source.runRecover(options, survivor)
		if evidence == "none" {
			require.NoError(t, err)
			continue
		}
		require.ErrorContains(t, err, "--accept-loss", evidence)
		options.AcceptLoss = true
		result, err := source.runRecover(options, survivor)
		require.NoError(t, err, evidence)
		require.True(t, result.MayLoseWrites)
		require.Equal(t, earlier.getLastVersion(), result.Parent.TransactionID.Version)
	}
}

func TestRecoverRefusesAHistoryLocationWithoutTheLedger(t *testing.T) {
	source := newTestLedger(t).extendLedger(2, 'a')
	options := RecoverOptions{Target: Target{HistoryBuckets: []objectstore.Bucket{openTestBucket(t, t.TempDir())}}}
	_, err := source.runRecover(options, source.buildChunks(damageVersions()))
	require.ErrorContains(t, err, "holds no object of ledger")
}
