package recovery

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

func TestEntryThatNeverCommittedUndoesNoLaterSetting(t *testing.T) {
	listSettings := func(name string, rights access.Rights) []ledger.Write {
		principal := access.Record{Name: "gate", Credentials: []access.Credential{{CommonName: "gate"}}, Grants: []access.Grant{{Prefix: name, Rights: rights}}}
		retention := ledger.RetentionSettings{Policies: []ledger.RetentionPolicy{{Prefix: name + "/", Seconds: 3600}}}
		return []ledger.Write{
			{Key: transaction.GetPrincipalKey(principal.Name), Value: principal.Encode()},
			{Key: []byte(ledger.RetentionKey), Value: retention.Encode()},
			{Key: []byte(ledger.RulesKey), Value: ledger.EncodeRules([]ledger.Rule{{Name: name, Write: "container/{id}", RequiresAbsent: name + "-hold/{id}/"}})},
			{Key: []byte(succession.SettingsKey), Value: succession.Settings{PublicKey: succession.PublicKey(name)}.Encode()},
		}
	}
	common := ledgerfixture.New(t).ExtendLedger(2, 'a')
	version := common.GetLastVersion() + 1
	encodeFrame := func(term ledger.Term, writes []ledger.Write) []byte {
		record := ledger.Record{Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: term, Version: version}, Time: 1, Writes: writes}
		return record.AppendFrame(nil)
	}
	outdated := common.WriteSurvivor(common.BuildChunks(ledgerfixture.DamageVersions()))
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(outdated, datadir.WALDirectoryName)})
	require.NoError(t, err)
	batch := transaction.Batch{BatchHeader: transaction.BatchHeader{Term: 2, FirstVersion: version, RecordCount: 1, Time: 1}, Frames: encodeFrame(2, listSettings("replaced", access.Read))}
	_, err = log.Append([]wal.Update{{Entries: []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(2)), Data: batch.Encode()}}}})
	require.NoError(t, errors.Join(err, log.Close()))
	current := common.ExtendLedger(0, 'a')
	current.Frames = append(current.Frames, encodeFrame(3, listSettings("committed", access.Write)))

	recovered, err := runRecover(current, Options{Directories: []string{outdated, current.WriteSurvivor(current.BuildChunks(ledgerfixture.DamageVersions()))}})
	require.NoError(t, err)
	require.Equal(t, ledger.TransactionID{Term: 3, Version: version}, recovered.Parent.TransactionID)
	require.Empty(t, recovered.LaterSettings, "a replaced entry changes a setting")
	require.Empty(t, recovered.LaterPrincipals, "a replaced entry changes a principal that was written later")
}
