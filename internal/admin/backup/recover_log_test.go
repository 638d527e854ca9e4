package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

// loggedWrite is a log entry with one put, or an empty entry if value is empty.
type loggedWrite struct {
	term  ledger.Term
	value string
}

// writeLoggingSurvivor returns a data directory whose log continues l, with one group for each of writes.
func (l *testLedger) writeLoggingSurvivor(committedCount int, writes ...loggedWrite) string {
	directory := l.writeSurvivor(l.buildChunks(damageVersions()))
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(directory, "wal"), MaxSegmentBytes: 64 << 10})
	require.NoError(l.t, err)
	version := l.getLastVersion()
	for offset, write := range writes {
		entry := &raftpb.Entry{Term: new(uint64(write.term)), Index: new(uint64(offset + 2))}
		if write.value != "" {
			version++
			record := ledger.Record{
				Kind: ledger.KindTransaction, ID: ledger.TransactionID{Term: write.term, Version: version}, Time: 1,
				Writes: []ledger.Write{{Key: []byte(write.value), Value: []byte(write.value)}},
			}
			header := transaction.BatchHeader{Term: write.term, FirstVersion: version, RecordCount: 1, Time: 1}
			entry.Data = (&transaction.Batch{BatchHeader: header, Frames: record.AppendFrame(nil)}).Encode()
		}
		hardState := &raftpb.HardState{Term: entry.Term, Commit: new(uint64(1 + min(committedCount, offset+1)))}
		_, err := log.Append([]wal.Update{{HardState: hardState, Entries: []*raftpb.Entry{entry}}})
		require.NoError(l.t, err)
	}
	require.NoError(l.t, log.Close())
	return directory
}

func (l *testLedger) recoverDirectories(options RecoverOptions, directories ...string) (*RecoverResult, error) {
	options.Directories = directories
	return l.runRecover(options)
}

func damageLoggedValue(t *testing.T, directory, value string) {
	path := filepath.Join(directory, "wal", "00000001.segment")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, invertByte(content, bytes.Index(content, []byte(value))), 0o600))
}

func TestRecoverReadsALogBeyondItsDamage(t *testing.T) {
	source := newTestLedger(t).extendLedger(2, 'a')
	writes := []loggedWrite{{2, "first"}, {2, "second"}, {2, "third"}}
	requireWhole := func(directories ...string) {
		result, err := source.recoverDirectories(RecoverOptions{}, directories...)
		require.NoError(t, err)
		require.Equal(t, ledger.TransactionID{Term: 2, Version: 24}, result.Parent.TransactionID)
	}
	withoutManifest := source.writeLoggingSurvivor(0, writes...)
	require.NoError(t, os.Truncate(filepath.Join(withoutManifest, "wal", "MANIFEST"), 0))
	requireWhole(withoutManifest)

	for index, write := range writes {
		damaged := source.writeLoggingSurvivor(0, writes...)
		damageLoggedValue(t, damaged, write.value)
		_, err := source.recoverDirectories(RecoverOptions{}, damaged)
		require.ErrorContains(t, err, "--accept-loss", write)
		result, err := source.recoverDirectories(RecoverOptions{AcceptLoss: true}, damaged)
		require.NoError(t, err)
		require.EqualValues(t, 21+index, result.Parent.TransactionID.Version)
		other := source.writeLoggingSurvivor(0, writes[:min(index+2, len(writes))]...)
		if index < len(writes)-1 {
			requireWhole(damaged, other)
			continue
		}
		_, err = source.recoverDirectories(RecoverOptions{}, damaged, other)
		require.ErrorContains(t, err, "--accept-loss", "the last group may have had several entries")
		result, err = source.recoverDirectories(RecoverOptions{AcceptLoss: true}, damaged, other)
		require.NoError(t, err)
		require.Equal(t, ledger.TransactionID{Term: 2, Version: 24}, result.Parent.TransactionID)
	}
}

func TestRecoverNeverChoosesBetweenConflictingLogs(t *testing.T) {
	source := newTestLedger(t).extendLedger(2, 'a')
	holder := source.writeLoggingSurvivor(0, loggedWrite{2, "acknowledged"})
	longerHolder := source.writeLoggingSurvivor(0, loggedWrite{2, "acknowledged"}, loggedWrite{2, "later"})
	for _, writes := range [][]loggedWrite{{{3, ""}}, {{3, ""}, {3, "other"}}} {
		directories := []string{holder, source.writeLoggingSurvivor(0, writes...)}
		_, err := source.recoverDirectories(RecoverOptions{AcceptLoss: true}, directories...)
		require.ErrorIs(t, err, errLogsConflict)
		require.ErrorContains(t, err, "2.22")

		result, err := source.recoverDirectories(RecoverOptions{PreferredDirectory: holder}, slices.Concat(directories, []string{longerHolder})...)
		require.NoError(t, err)
		require.Equal(t, ledger.TransactionID{Term: 2, Version: 23}, result.Parent.TransactionID)
		result, err = source.recoverDirectories(RecoverOptions{PreferredDirectory: directories[1]}, directories...)
		require.NoError(t, err)
		require.NotNil(t, result.Survivors[0].Conflict)

		// A committed entry of term 3 proves that the record of term 2 never committed.
		result, err = source.recoverDirectories(RecoverOptions{}, holder, source.writeLoggingSurvivor(1, writes...))
		require.NoError(t, err)
		require.NotNil(t, result.Survivors[0].Conflict)
	}
}

func TestPreferringAStaleSurvivorDropsNoLogThatContinuesIt(t *testing.T) {
	source := newTestLedger(t).extendLedger(2, 'a')
	shared := loggedWrite{2, "shared"}
	stale, newer := source.writeLoggingSurvivor(0, shared), source.writeLoggingSurvivor(0, shared, loggedWrite{3, ""}, loggedWrite{3, "acknowledged"})
	options := RecoverOptions{PreferredDirectory: stale}
	result, err := source.recoverDirectories(options, stale, newer)
	require.NoError(t, err)
	require.Equal(t, ledger.TransactionID{Term: 3, Version: 23}, result.Parent.TransactionID)

	_, err = source.recoverDirectories(options, stale, newer, source.writeLoggingSurvivor(0, shared, loggedWrite{2, "other"}))
	require.ErrorIs(t, err, errLogsConflict, "both logs continue the preferred one")
}
