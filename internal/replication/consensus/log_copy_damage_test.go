package consensus

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/wal"
)

func TestLogRequestSkipsADamagedSummarizedSegment(t *testing.T) {
	t.Parallel()
	const lastIndex = 41
	walOptions := wal.Options{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "wal"), MinSegmentBytes: 16 << 10, MaxSegmentBytes: 16 << 10}
	log, _, err := wal.Open(walOptions)
	require.NoError(t, err)
	_, err = log.Reset(cluster.LogPosition{Term: 1, Index: 1})
	require.NoError(t, err)
	data := bytes.Repeat([]byte("entry"), 40)
	for index := uint64(2); index <= lastIndex; index++ {
		require.NoError(t, log.PrepareSpare())
		_, err = log.Append([]wal.Update{{Entries: []*raftpb.Entry{{Term: new(index), Index: new(index), Data: data}}}})
		require.NoError(t, err)
	}
	require.NoError(t, log.Trim(lastIndex, 0, math.MaxInt64))
	require.NoError(t, log.Close())
	summaryPaths, err := filepath.Glob(filepath.Join(walOptions.Directory, "*.summary"))
	require.NoError(t, err)
	segmentPath := strings.TrimSuffix(summaryPaths[1], ".summary")
	content, err := os.ReadFile(segmentPath)
	require.NoError(t, err)
	content[bytes.Index(content, data)] ^= 0xff
	require.NoError(t, os.WriteFile(segmentPath, content, 0o600))

	// Each Open after the first shows that the previous request has kept the summary.
	for _, walOptions.IsReadOnly = range []bool{false, true, false} {
		log, recovery, err := wal.Open(walOptions)
		require.NoError(t, err)
		require.NoError(t, recovery.Damage)
		source := &testMember{cluster: &testCluster{}}
		disk := &diskState{options: &Options{Network: source}, lastPosition: cluster.LogPosition{Term: lastIndex, Index: lastIndex}}
		require.NoError(t, disk.sendLogEntries(log, 3, LogRequest{}), "the log request fails")
		require.NoError(t, log.Close())
		require.Len(t, source.cluster.messages, 1)
		entries, err := DecodeLogEntries(source.cluster.messages[0].payload[1:])
		require.NoError(t, err)
		require.Greater(t, entries.part.GetIndex(), uint64(2))
		require.Equal(t, entries.part.GetIndex(), entries.part.GetLogTerm())
		require.Equal(t, disk.lastPosition, getEndPosition(entries.part.Entries))
	}
}
