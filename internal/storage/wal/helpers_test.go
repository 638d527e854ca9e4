package wal

import (
	"bytes"
	"io"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/base/durable"
)

const testDirectory = "data/wal"

func newTestOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: testDirectory, CacheBytes: 8 << 10, MinSegmentBytes: 3 * blockBytes, MaxSegmentBytes: 8 * blockBytes}
}

func openLog(t testing.TB, options Options) (*Log, Recovery) {
	t.Helper()
	log, recovery, err := Open(options)
	require.NoError(t, err)
	return log, recovery
}

// newEntry returns an entry whose data depends on its term and index.
func newEntry(term, index uint64, sizeBytes int) *raftpb.Entry {
	return &raftpb.Entry{Term: &term, Index: &index, Data: bytes.Repeat([]byte{byte(31*term + index)}, sizeBytes)}
}

func newHardState(term, vote, commit uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit}
}

// appendUpdate appends update, then prepares a spare if one is needed.
func appendUpdate(t testing.TB, log *Log, update Update) {
	t.Helper()
	_, err := log.Append([]Update{update})
	require.NoError(t, err)
	if log.NeedsSpare() {
		require.NoError(t, log.PrepareSpare())
	}
}

// appendInterruptedUpdate leaves the files of a crash after the write of the group, which the caller can then tear.
func appendInterruptedUpdate(t testing.TB, log *Log, update Update) {
	t.Helper()
	previousManifest := readFile(t, log.options.FS, manifestName)
	_, err := log.Append([]Update{update})
	require.NoError(t, err)
	writeFile(t, log.options.FS, manifestName, previousManifest)
}

// entryReader is the part of raft.Storage that Log implements.
type entryReader interface {
	Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error)
	Term(index uint64) (uint64, error)
	FirstIndex() (uint64, error)
	LastIndex() (uint64, error)
}

func getBounds(t testing.TB, reader entryReader) (firstIndex, lastIndex uint64) {
	t.Helper()
	firstIndex, err := reader.FirstIndex()
	require.NoError(t, err)
	lastIndex, err = reader.LastIndex()
	require.NoError(t, err)
	return firstIndex, lastIndex
}

// entrySummary is a comparable form of an entry that prints briefly.
type entrySummary struct {
	term, index  uint64
	entryType    raftpb.EntryType
	dataChecksum uint32
}

func summarizeEntries(entries []*raftpb.Entry) []entrySummary {
	summaries := []entrySummary{}
	for _, entry := range entries {
		summaries = append(summaries, entrySummary{entry.GetTerm(), entry.GetIndex(), entry.GetType(), computeChecksum(entry.GetData())})
	}
	return summaries
}

// logContents is everything that a caller can observe after Open.
type logContents struct {
	firstIndex, startTerm uint64
	entries               []entrySummary
	hardState             hardState
	metadata              []byte
	sequence              Sequence
}

func readContents(t testing.TB, reader entryReader, recovery Recovery) logContents {
	t.Helper()
	firstIndex, lastIndex := getBounds(t, reader)
	startTerm, err := reader.Term(firstIndex - 1)
	require.NoError(t, err)
	var entries []*raftpb.Entry
	if lastIndex >= firstIndex {
		entries, err = reader.Entries(firstIndex, lastIndex+1, math.MaxUint64)
		require.NoError(t, err)
	}
	state := recovery.HardState
	return logContents{
		firstIndex, startTerm, summarizeEntries(entries),
		hardState{state.GetTerm(), state.GetVote(), state.GetCommit()}, recovery.Metadata, recovery.Sequence,
	}
}

// recoverContents opens, reads and closes the log in fs.
func recoverContents(t testing.TB, fs vfs.FS) (logContents, Recovery) {
	t.Helper()
	log, recovery := openLog(t, newTestOptions(fs))
	contents := readContents(t, log, recovery)
	require.NoError(t, log.Close())
	return contents, recovery
}

func cloneSyncedState(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{})
}

func readFile(t testing.TB, fs vfs.FS, name string) []byte {
	t.Helper()
	file, err := fs.Open(fs.PathJoin(testDirectory, name))
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return contents
}

// writeFile durably creates or replaces a file.
func writeFile(t testing.TB, fs vfs.FS, name string, contents []byte) {
	t.Helper()
	require.NoError(t, durable.CreateDirectory(fs, testDirectory, 0o700))
	file, err := fs.Create(fs.PathJoin(testDirectory, name), writeCategory)
	require.NoError(t, err)
	require.NoError(t, writeAndSync(file, contents, 0))
	require.NoError(t, file.Close())
	require.NoError(t, durable.SyncDirectory(fs, testDirectory))
}

// flipByte durably inverts one byte in place.
func flipByte(t testing.TB, fs vfs.FS, name string, offset int64) {
	t.Helper()
	file, err := fs.OpenReadWrite(fs.PathJoin(testDirectory, name), writeCategory)
	require.NoError(t, err)
	var value [1]byte
	_, err = file.ReadAt(value[:], offset)
	require.NoError(t, err)
	require.NoError(t, writeAndSync(file, []byte{^value[0]}, offset))
	require.NoError(t, file.Close())
}
