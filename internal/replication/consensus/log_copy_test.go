package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

func TestCopyStoresTheCommitIndexAndTermOfItsSource(t *testing.T) {
	t.Parallel()
	for _, sourceKind := range []string{"open", "closed", "read-only", "salvage"} {
		t.Run(sourceKind, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			source, receiver := c.members[2], c.members[3]
			c.connectOnly(1, 2)
			committed := c.commitEntry(1, 2)
			receiver.rebootWithDisk(receiver.copyDisk())
			c.isDelivered = isRecoveryMessage
			c.waitUntilRejoined(receiver.id)
			// The write of a later term stores the commit index.
			sourceTerm := committed.Term + 5
			source.node.rejoiner.stepLocalAppend(sourceTerm, &raftpb.Message{})
			source.runTasks()
			entries := fetchLogEntries(t, source, sourceKind, LogRequest{AfterIndex: receiver.node.state.CommitIndex})

			commitIndex := entries.part.Commit
			entries.part.Commit = nil
			receiver.node.rejoiner.HandleLogEntries(source.id, entries)
			require.Less(t, receiver.node.GetLastPosition().Index, committed.Index, "the log after a part without a commit index")
			entries.part.Commit = commitIndex
			receiver.node.rejoiner.HandleLogEntries(source.id, entries)
			receiver.runTasks()
			receiver.restartWithDisk(receiver.copyDisk())
			require.Equal(t, committed, receiver.node.GetLastPosition())
			require.Equal(t, committed.Index, receiver.node.state.CommitIndex, "the commit index after a restart")
			require.Equal(t, sourceTerm, receiver.node.state.Term, "the term after a restart")
		})
	}
}

func TestRetryRepeatsTheFurthestRequestUntilItExpires(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.commitEntry(1, 2, 3)
	node := c.members[3].node
	retryCopy := func() map[ledger.NodeID]cluster.LogIndex {
		c.messages = nil
		node.rejoiner.resumeLogCopy(node.rejoiner.logCopy.sourceID)
		node.rejoiner.startLogCopy()
		afterIndexes := map[ledger.NodeID]cluster.LogIndex{}
		for _, message := range c.messages {
			request, err := DecodeLogRequest(message.payload[1:])
			require.NoError(t, err)
			afterIndexes[message.recipientID] = request.AfterIndex
		}
		return afterIndexes
	}
	commitIndex := node.state.CommitIndex
	expected := map[ledger.NodeID]cluster.LogIndex{1: commitIndex, 2: commitIndex + 5}
	node.rejoiner.continueLogCopy(2, commitIndex+5)
	require.Equal(t, expected, retryCopy(), "the requests after a reconnection")

	node.now = node.now.Add(maxLogPartTimeout / 2)
	node.rejoiner.continueLogCopy(1, commitIndex+1)
	node.rejoiner.continueLogCopy(2, commitIndex+5)
	require.Equal(t, expected, retryCopy(), "the requests after duplicate parts")

	node.now = node.now.Add(maxLogPartTimeout / 2)
	expected[2] = commitIndex
	require.Equal(t, expected, retryCopy(), "the requests after maxLogPartTimeout without progress")
}

// fetchLogEntries returns the answer to request of source, or of a Responder on a copy of its disk.
func fetchLogEntries(t *testing.T, source *testMember, sourceKind string, request LogRequest) LogEntries {
	t.Helper()
	options := *source.node.options
	var err error
	options.Log, options.Recovery, err = wal.Open(wal.Options{FS: source.copyDisk(), Directory: "wal"})
	require.NoError(t, err)
	var responder *Responder
	switch sourceKind {
	case "closed":
		responder, err = NewResponder(options)
	case "read-only":
		responder, err = NewReadOnlyResponder(options)
	case "salvage":
		salvage, openErr := wal.OpenSalvage(source.copyDisk(), "wal")
		require.NoError(t, openErr)
		responder, err = NewSalvageResponder(options, salvage)
	}
	require.NoError(t, err)
	handleRequest := source.node.rejoiner.HandleLogRequest
	if responder != nil {
		handleRequest = responder.HandleLogRequest
	}
	source.cluster.messages = nil
	require.NoError(t, handleRequest(3, request))
	require.Len(t, source.cluster.messages, 1)
	entries, err := DecodeLogEntries(source.cluster.messages[0].payload[1:])
	require.NoError(t, err)
	return entries
}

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
