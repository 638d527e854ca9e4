package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

func FuzzDecodeLogCopyMessages(f *testing.F) {
	logEnd := cluster.LogPosition{Term: 2, Index: 9}
	entries, err := LogEntries{logEnd, &raftpb.Message{Index: new(uint64(8)), Entries: []*raftpb.Entry{{Index: new(uint64(9))}}}}.encode()
	require.NoError(f, err)
	f.Add(entries[1:])
	f.Add(LogRequest{MinEnd: logEnd, AfterIndex: 7}.encode()[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		if expected, err := DecodeLogRequest(body); err == nil {
			actual, err := DecodeLogRequest(expected.encode()[1:])
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		if decoded, err := DecodeLogEntries(body); err == nil {
			require.EqualValues(t, decoded.part.GetIndex()+uint64(len(decoded.part.Entries)), getEndPosition(decoded.part.Entries).Index)
		}
	})
}
