package recovery

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/admin/restore"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestSourceMustContainTheKeptCheckpoint(t *testing.T) {
	earlier := ledgerfixture.New(t).ExtendLedger(3, 'a')
	location := ledgerfixture.NewLocation(earlier.ExtendLedger(5, 'a'))
	for kept, expectedError := range map[*ledgerfixture.Ledger]string{
		earlier: "", location.Ledger: "", location.ExtendLedger(1, 'a'): "omit --checkpoint", earlier.ExtendLedger(2, 'b'): "not authentic",
	} {
		target := newDryRun(location.Ledger)
		target.Checkpoint = kept.GetLastCheckpoint()
		_, recoverErr := runRecover(location.Ledger, Options{Target: target}, location.Chunks)
		failures := []error{recoverErr}
		for _, version := range []ledger.Version{0, 15} {
			_, err := restore.Run(t.Context(), restore.Options{Target: target, Bucket: ledgerfixture.OpenBucket(t, location.Directory), Genesis: location.Genesis, Version: version})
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

func TestRecoverNeedsConsentToEndBeforeItsHistory(t *testing.T) {
	earlier := ledgerfixture.New(t).ExtendLedger(14, 'a')
	survivor := earlier.BuildChunks(ledgerfixture.DamageVersions())
	source := earlier.ExtendLedger(1, 'a')
	for _, evidence := range []string{"run", "snapshot", "none"} {
		location := ledgerfixture.NewLocation(source)
		paths := location.ListPaths("tails/*")
		if evidence != "run" {
			paths = append(paths, location.ListPaths("runs/*")...)
		}
		for _, path := range paths {
			require.NoError(t, os.Remove(path))
		}
		bucket := ledgerfixture.OpenBucket(t, location.Directory)
		if evidence == "snapshot" {
			path := filepath.Join(location.Directory, source.Genesis.LedgerID, "snapshots", fmt.Sprintf("%020d.json", location.GetLastVersion()-1))
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			require.NoError(t, os.WriteFile(path, nil, 0o600))
		}
		options := Options{Target: restore.Target{HistoryBuckets: []objectstore.Bucket{bucket}}}
		_, err := runRecover(source, options, survivor)
		if evidence == "none" {
			require.NoError(t, err)
			continue
		}
		require.ErrorContains(t, err, "--accept-loss", evidence)
		options.AcceptLoss = true
		result, err := runRecover(source, options, survivor)
		require.NoError(t, err, evidence)
		require.True(t, result.MayLoseWrites)
		require.Equal(t, earlier.GetLastVersion(), result.Parent.TransactionID.Version)
	}
}

func TestRecoverRefusesAHistoryLocationWithoutTheLedger(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	options := Options{Target: restore.Target{HistoryBuckets: []objectstore.Bucket{ledgerfixture.OpenBucket(t, t.TempDir())}}}
	_, err := runRecover(source, options, source.BuildChunks(ledgerfixture.DamageVersions()))
	require.ErrorContains(t, err, "holds no object of ledger")
}

func TestRestoresOfOneSourceIssueDifferentTerms(t *testing.T) {
	source := ledgerfixture.New(t)
	source.RecordTime = ledger.Timestamp(time.Now().AddDate(1, 0, 0).UnixMicro())
	location := ledgerfixture.NewLocation(source.ExtendLedger(1, 'a'))
	restored, err := runRestore(location.Ledger, location.Directory, 0)
	require.NoError(t, err)
	recovered, err := runRecover(location.Ledger, Options{}, location.Chunks)
	require.NoError(t, err)
	for _, created := range []*restore.NewLedger{restored.NewLedger, recovered.NewLedger} {
		require.Greater(t, created.Parent.FirstTerm, created.Parent.Genesis.GetTermLimit(created.Parent.TransactionID.Term))
	}
	require.Greater(t, max(restored.Parent.FirstTerm, recovered.Parent.FirstTerm), min(restored.Parent.FirstTerm, recovered.Parent.FirstTerm)+1000, "two restores of one source share terms")
}
