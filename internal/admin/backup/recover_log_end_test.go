package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/storage/wal"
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
			source := newTestLedger(t).extendLedger(2, 'a')
			writes := []loggedWrite{{2, "shared"}, {2, "acknowledged"}}
			damaged, lagging := source.writeLoggingSurvivor(0, writes...), source.writeLoggingSurvivor(0, writes[0])
			damageLog(t, filepath.Join(damaged, "wal"))
			_, err := source.recoverDirectories(RecoverOptions{}, damaged, lagging)
			require.ErrorContains(t, err, "--accept-loss")
			require.ErrorContains(t, err, damaged)
			result, err := source.recoverDirectories(RecoverOptions{AcceptLoss: true}, damaged, lagging)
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
