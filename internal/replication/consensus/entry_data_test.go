package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func newAppendMessage(payloads ...string) *raftpb.Message {
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(7)), Commit: new(uint64(300))}
	for index, payload := range payloads {
		message.Entries = append(message.Entries, &raftpb.Entry{
			Term: new(uint64(7)), Index: new(uint64(301 + index)), Type: raftpb.EntryConfChangeV2.Enum(), Data: []byte(payload),
		})
	}
	return message
}

func TestEntriesSurviveTheSplitEncoding(t *testing.T) {
	require.Equal(t, 4, new(raftpb.Entry).ProtoReflect().Descriptor().Fields().Len(), "appendEntryHead must copy every field")
	for _, payloads := range [][]string{{}, {""}, {"a"}, {"a", ""}, {"", "b"}, {"a", "b", string(make([]byte, 70_000))}} {
		sent := &Envelope{message: newAppendMessage(payloads...), clockReading: 5}
		received, err := DecodeEnvelope(slices.Concat(sent.encode())[1:])
		require.NoError(t, err)
		require.True(t, proto.Equal(newAppendMessage(payloads...), sent.message), "encode changed the message")
		require.True(t, proto.Equal(sent.message, received.message), "entry_count=%d", len(payloads))
		require.Equal(t, sent.clockReading, received.clockReading)
	}
}

func TestDataOfASoleEntryIsNeverCopied(t *testing.T) {
	sent := &Envelope{message: newAppendMessage("batch")}
	head, tail := sent.encode()
	require.Same(t, &sent.message.Entries[0].Data[0], &tail[0])
	encoding := slices.Concat(head, tail)
	received, err := DecodeEnvelope(encoding[1:])
	require.NoError(t, err)
	require.Same(t, &encoding[len(head)], &received.message.Entries[0].Data[0])
}

func FuzzUnmarshalMessage(f *testing.F) {
	entry := newAppendMessage("batch").Entries[0]
	for _, message := range []*raftpb.Message{newAppendMessage(), newAppendMessage("first")} {
		encoding, err := proto.Marshal(message)
		require.NoError(f, err)
		f.Add(encoding)
		f.Add(append(appendEntryHead(slices.Clone(encoding), entry), entry.Data...))
	}
	f.Fuzz(func(t *testing.T, encoding []byte) {
		var expected, actual raftpb.Message
		expectedErr, actualErr := proto.Unmarshal(encoding, &expected), unmarshalMessage(encoding, &actual)
		require.Equal(t, expectedErr == nil, actualErr == nil)
		require.True(t, expectedErr != nil || proto.Equal(&expected, &actual))
	})
}
