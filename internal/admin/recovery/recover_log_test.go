package recovery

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
	"hubbard.example/ledgerkv/internal/testkit/ledgerfixture"
	"hubbard.example/ledgerkv/ledger"
)

// loggedWrite is a log entry with one put, or an empty entry if value is empty.
type loggedWrite struct {
	term  ledger.Term
	value string
}

// writeLoggingSurvivor returns a data directory whose log continues l, with one group for each of writes.
func writeLoggingSurvivor(l *ledgerfixture.Ledger, committedCount int, writes ...loggedWrite) string {
	directory := l.WriteSurvivor(l.BuildChunks(ledgerfixture.DamageVersions()))
	log, _, err := wal.Open(wal.Options{FS: vfs.Default, Directory: filepath.Join(directory, "wal"), MaxSegmentBytes: 64 << 10})
	require.NoError(l.T, err)
	version := l.GetLastVersion()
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
		require.NoError(l.T, err)
	}
	require.NoError(l.T, log.Close())
	return directory
}

func recoverDirectories(l *ledgerfixture.Ledger, options Options, directories ...string) (*Result, error) {
	options.Directories = directories
	return runRecover(l, options)
}

func damageLoggedValue(t *testing.T, directory, value string) {
	path := filepath.Join(directory, "wal", "00000001.segment")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, ledgerfixture.InvertByte(content, bytes.Index(content, []byte(value))), 0o600))
}

func TestRecoverReadsALogBeyondItsDamage(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	writes := []loggedWrite{{2, "first"}, {2, "second"}, {2, "third"}}
	requireWhole := func(directories ...string) {
		result, err := recoverDirectories(source, Options{}, directories...)
		require.NoError(t, err)
		require.Equal(t, ledger.TransactionID{Term: 2, Version: 24}, result.Parent.TransactionID)
	}
	withoutManifest := writeLoggingSurvivor(source, 0, writes...)
	require.NoError(t, os.Truncate(filepath.Join(withoutManifest, "wal", "MANIFEST"), 0))
	requireWhole(withoutManifest)

	for index, write := range writes {
		damaged := writeLoggingSurvivor(source, 0, writes...)
		damageLoggedValue(t, damaged, write.value)
		_, err := recoverDirectories(source, Options{}, damaged)
		require.ErrorContains(t, err, "--accept-loss", write)
		result, err := recoverDirectories(source, Options{AcceptLoss: true}, damaged)
		require.NoError(t, err)
		require.EqualValues(t, 21+index, result.Parent.TransactionID.Version)
		other := writeLoggingSurvivor(source, 0, writes[:min(index+2, len(writes))]...)
		if index < len(writes)-1 {
			requireWhole(damaged, other)
			continue
		}
		_, err = recoverDirectories(source, Options{}, damaged, other)
		require.ErrorContains(t, err, "--accept-loss", "the last group may have had several entries")
		result, err = recoverDirectories(source, Options{AcceptLoss: true}, damaged, other)
		require.NoError(t, err)
		require.Equal(t, ledger.TransactionID{Term: 2, Version: 24}, result.Parent.TransactionID)
	}
}

func TestRecoverNeverChoosesBetweenConflictingLogs(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	holder := writeLoggingSurvivor(source, 0, loggedWrite{2, "acknowledged"})
	longerHolder := writeLoggingSurvivor(source, 0, loggedWrite{2, "acknowledged"}, loggedWrite{2, "later"})
	for _, writes := range [][]loggedWrite{{{3, ""}}, {{3, ""}, {3, "other"}}} {
		directories := []string{holder, writeLoggingSurvivor(source, 0, writes...)}
		_, err := recoverDirectories(source, Options{AcceptLoss: true}, directories...)
		require.ErrorIs(t, err, errLogsConflict)
		require.ErrorContains(t, err, "2.22")

		result, err := recoverDirectories(source, Options{PreferredDirectory: holder}, slices.Concat(directories, []string{longerHolder})...)
		require.NoError(t, err)
		require.Equal(t, ledger.TransactionID{Term: 2, Version: 23}, result.Parent.TransactionID)
		result, err = recoverDirectories(source, Options{PreferredDirectory: directories[1]}, directories...)
		require.NoError(t, err)
		require.NotNil(t, result.Survivors[0].Conflict)

		// A committed entry of term 3 proves that the record of term 2 never committed.
		result, err = recoverDirectories(source, Options{}, holder, writeLoggingSurvivor(source, 1, writes...))
		require.NoError(t, err)
		require.NotNil(t, result.Survivors[0].Conflict)
	}
}

func TestPreferringAStaleSurvivorDropsNoLogThatContinuesIt(t *testing.T) {
	source := ledgerfixture.New(t).ExtendLedger(2, 'a')
	shared := loggedWrite{2, "shared"}
	stale, newer := writeLoggingSurvivor(source, 0, shared), writeLoggingSurvivor(source, 0, shared, loggedWrite{3, ""}, loggedWrite{3, "acknowledged"})
	options := Options{PreferredDirectory: stale}
	result, err := recoverDirectories(source, options, stale, newer)
	require.NoError(t, err)
	require.Equal(t, ledger.TransactionID{Term: 3, Version: 23}, result.Parent.TransactionID)

	_, err = recoverDirectories(source, options, stale, newer, writeLoggingSurvivor(source, 0, shared, loggedWrite{2, "other"}))
	require.ErrorIs(t, err, errLogsConflict, "both logs continue the preferred one")
}
