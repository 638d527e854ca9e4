package recovery

import (
	"bytes"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestLaggingLogDoesNotReplaceALostLogEnd(t *testing.T) {
	zeroEnd := func(t *testing.T, directory string) {
		path := filepath.Join(directory, "00000001.segment")
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		clear(content[bytes.Index(content, []byte("acknowledged"))/iofault.BlockBytes*iofault.BlockBytes:])
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	// Without metadata, the start ends before it has recorded the loss there.
	restartAfterDamage := func(metadata *rejoin.Metadata) func(*testing.T, string) {
		return func(t *testing.T, directory string) {
			zeroEnd(t, directory)
			log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: directory, MaxSegmentBytes: 64 << 10})
			if err == nil && metadata != nil {
				_, err = log.Append([]wal.Update{{Metadata: metadata.Encode()}})
			}
			require.NoError(t, err)
			require.NoError(t, log.Close())
		}
	}
	for name, damageLog := range map[string]func(*testing.T, string){
		"zeroed end": zeroEnd,
		"missing segment": func(t *testing.T, directory string) {
			require.NoError(t, os.Remove(filepath.Join(directory, "00000001.segment")))
		},
		"missing directory": func(t *testing.T, directory string) { require.NoError(t, os.RemoveAll(directory)) },
		"interrupted start": restartAfterDamage(nil),
		"dropped tail":      restartAfterDamage(&rejoin.Metadata{Disk: rejoin.DiskIntact, WriterID: rejoin.DroppedTailWriterID}),
		"lost disk":         restartAfterDamage(&rejoin.Metadata{Disk: rejoin.DiskLost}),
		"completed query":   restartAfterDamage(&rejoin.Metadata{Disk: rejoin.DiskIntact, MinVoteLogPosition: cluster.LogPosition{Term: 2, Index: 3}}),
	} {
		t.Run(name, func(t *testing.T) {
			source := ledgerfixture.New(t).ExtendLedger(2, 'a')
			writes := []loggedWrite{{2, "shared"}, {2, "acknowledged"}}
			damaged, lagging := writeLoggingSurvivor(source, 0, writes...), writeLoggingSurvivor(source, 0, writes[0])
			damageLog(t, filepath.Join(damaged, "wal"))
			_, err := recoverDirectories(source, Options{}, damaged, lagging)
			require.ErrorContains(t, err, "--accept-loss")
			require.ErrorContains(t, err, damaged)
			result, err := recoverDirectories(source, Options{AcceptLoss: true}, damaged, lagging)
			require.NoError(t, err)
			require.EqualValues(t, 22, result.Parent.TransactionID.Version)
			require.True(t, result.MayLoseWrites)
		})
	}
}

func TestLostLogEndNeedsAnIntactLogInEveryMajority(t *testing.T) {
	for _, test := range []struct {
		intactIDs      []ledger.NodeID
		isLossExpected bool
	}{
		{[]ledger.NodeID{2, 3, 4}, false},
		{[]ledger.NodeID{2, 3}, true},
		{[]ledger.NodeID{2, 3, 3}, true},
		{[]ledger.NodeID{2, 3, 6}, true},
		{[]ledger.NodeID{1, 2, 3}, true},
	} {
		r := recovery{candidates: []*Survivor{{NodeID: 1, Damage: "damaged", hasUnknownLogEnd: true, log: &wal.Salvage{}}}}
		for _, id := range test.intactIDs {
			r.candidates = append(r.candidates, &Survivor{NodeID: id, log: &wal.Salvage{}})
		}
		require.Equal(t, test.isLossExpected, r.findLogLoss([]ledger.NodeID{1, 2, 3, 4, 5}) != nil, test.intactIDs)
	}
}

func editFirstSegment(t *testing.T, dataDirectory string, edit func(content []byte)) {
	path := filepath.Join(dataDirectory, "wal", "00000001.segment")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	edit(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestLogThatIsZeroedFromAnySectorNeedsAcceptLoss(t *testing.T) {
	const sectorBytes = 512
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	writes := []loggedWrite{{2, "shared"}, {2, strings.Repeat("y", 5000)}}
	damaged, lagging := writeLoggingSurvivor(source, 0, writes...), writeLoggingSurvivor(source, 0, writes[0])
	var offsets []int
	editFirstSegment(t, damaged, func(content []byte) {
		for offset := bytes.LastIndex(content, []byte("yyyyyyyy")) / sectorBytes * sectorBytes; offset >= 0; offset -= sectorBytes {
			offsets = append(offsets, offset)
		}
	})
	for _, offset := range offsets {
		editFirstSegment(t, damaged, func(content []byte) { clear(content[offset:]) })
		_, err := recoverDirectories(source, Options{}, damaged, lagging)
		if err == nil || !strings.Contains(err.Error(), "--accept-loss") {
			t.Errorf("the log is zeroed from offset %d, expected a refusal, got %v", offset, err)
		}
	}
	result, err := recoverDirectories(source, Options{AcceptLoss: true}, damaged, lagging)
	require.NoError(t, err)
	require.EqualValues(t, 22, result.Parent.TransactionID.Version)
}

func TestMissingLogNeedsAcceptLossWithoutALedger(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	damaged := writeLoggingSurvivor(source, 0, loggedWrite{2, "acknowledged"})
	for _, name := range []string{"wal", "ledger"} {
		require.NoError(t, os.RemoveAll(filepath.Join(damaged, name)))
	}
	_, err := recoverDirectories(source, Options{}, damaged, writeLoggingSurvivor(source, 0))
	require.ErrorContains(t, err, "--accept-loss")
}

// writeUnmarkedSurvivor returns a directory whose log has one write, as a release before 0.2.0 leaves it.
func writeUnmarkedSurvivor(t *testing.T, source *ledgerfixture.Ledger) string {
	directory := writeLoggingSurvivor(source, 0, loggedWrite{2, "shared"})
	editFirstSegment(t, directory, func(content []byte) { clear(content[2*iofault.BlockBytes:]) })
	manifestPath := filepath.Join(directory, "wal", "MANIFEST")
	manifest, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(manifestPath, bytes.ReplaceAll(manifest, []byte("LKVEND01"), make([]byte, 8)), 0o600))
	return directory
}

func TestLogWithoutEndMarkerNeedsConsent(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	directory := writeUnmarkedSurvivor(t, source)
	_, err := recoverDirectories(source, Options{}, directory)
	require.ErrorIs(t, err, errUnmarkedLog)
	require.ErrorContains(t, err, "--accept-unmarked-log")
	require.ErrorContains(t, err, directory)
	for _, options := range []Options{{AcceptUnmarkedLog: true}, {AcceptLoss: true}} {
		result, err := recoverDirectories(source, options, directory)
		require.NoError(t, err)
		require.EqualValues(t, 22, result.Parent.TransactionID.Version)
		require.True(t, result.MayLoseWrites)
		require.Contains(t, strings.Join(result.Warnings, "\n"), errUnmarkedLog.Error())
	}
}

// An idle node replaces its log with an empty one, which has no group to mark.
func TestShrunkLogNeedsNoConsent(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	directory := writeLoggingSurvivor(source, 0)
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(directory, "wal"), MaxSegmentBytes: 64 << 10})
	require.NoError(t, err)
	require.NoError(t, errors.Join(log.Shrink(math.MaxUint64), log.Close()))
	survivor := &Survivor{Directory: directory}
	require.NoError(t, errors.Join(survivor.readLog(vfs.Default), survivor.log.Close()))
	require.False(t, survivor.log.HasEndMarker)
	_, err = recoverDirectories(source, Options{}, directory)
	require.NoError(t, err)
}

func TestConsentToAnUnmarkedLogAcceptsNoDetectedLoss(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	damaged := writeLoggingSurvivor(source, 0, loggedWrite{2, "acknowledged"})
	require.NoError(t, os.RemoveAll(filepath.Join(damaged, "wal")))
	_, err := recoverDirectories(source, Options{AcceptUnmarkedLog: true}, damaged, writeUnmarkedSurvivor(t, source))
	require.ErrorContains(t, err, "--accept-loss")
}

func TestUnmarkedLogNeedsNoConsentBesideAMarkedLogInEveryMajority(t *testing.T) {
	r := recovery{}
	for id := ledger.NodeID(1); id <= 3; id++ {
		r.candidates = append(r.candidates, &Survivor{NodeID: id, log: &wal.Salvage{IsUnmarked: id == 1}})
	}
	r.result.Survivors = r.candidates
	require.NoError(t, r.checkUnmarkedLogs([][]ledger.NodeID{{1, 2, 3}}))
	require.False(t, r.result.MayLoseWrites)
}

func TestLedgerRevealsTheLostEndOfALogWithoutEndMarkers(t *testing.T) {
	directory := writeUnmarkedSurvivor(t, ledgerfixture.New(t).ExtendLedger(2, 'a'))
	for version, isLossExpected := range map[ledger.Version]bool{21: false, 22: false, 23: true} {
		survivor := &Survivor{Directory: directory, CommittedID: ledger.TransactionID{Term: 2, Version: version}}
		require.NoError(t, survivor.readLog(vfs.Default))
		require.NoError(t, survivor.log.Close())
		require.Equal(t, isLossExpected, survivor.hasUnknownLogEnd, "the ledger ends at version %d", version)
	}
}
