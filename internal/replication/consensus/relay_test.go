package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"hubbard.example/ledgerkv/ledger"
)

// relayThroughNode2 returns what node 2 passes on for node 1's append of entries to node 3, or nil.
func relayThroughNode2(t *testing.T, c *testCluster, entries []*raftpb.Entry) *raftpb.Message {
	leader := c.members[1].node
	expected := &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), To: new(uint64(3)), Term: new(uint64(leader.state.Term)), Index: new(entries[0].GetIndex() - 1), Entries: entries,
	}
	order, err := DecodeRelayOrder(newRelayOrder(leader.outbox.newEnvelope(expected)).encode()[1:])
	require.NoError(t, err)
	c.messages = nil
	c.members[2].node.HandleRelayOrder(1, order)
	if c.members[2].runTasks(); len(c.messages) == 0 {
		return nil
	}
	require.Equal(t, ledger.NodeID(3), c.messages[0].recipientID)
	leaderID, envelope, err := DecodeRelayedAppend(c.messages[0].payload[1:])
	require.NoError(t, err)
	require.Equal(t, ledger.NodeID(1), leaderID)
	require.Equal(t, leader.disk.getIncarnationEncoding(), envelope.incarnations)
	return envelope.message
}

func TestRelayPassesOnOnlyTheLeadersEntries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	last := uint64(c.commitEntry(c.memberIDs...).Index)
	entries, err := c.members[1].node.options.Log.Entries(last-1, last+1, maxAppendBytes)
	require.NoError(t, err)
	actual := relayThroughNode2(t, c, entries)
	require.Len(t, actual.GetEntries(), len(entries))
	for index, entry := range entries {
		require.True(t, proto.Equal(entry, actual.Entries[index]), "entry %d is %v, expected %v", index, actual.Entries[index], entry)
	}

	for name, change := range map[string]func(*raftpb.Entry){
		"another term":   func(entry *raftpb.Entry) { entry.Term = new(entry.GetTerm() + 1) },
		"other data":     func(entry *raftpb.Entry) { entry.Data = []byte("other") },
		"another type":   func(entry *raftpb.Entry) { entry.Type = raftpb.EntryConfChange.Enum() },
		"beyond its log": func(entry *raftpb.Entry) { entry.Index = new(last + 1) },
	} {
		entry := proto.CloneOf(entries[1])
		change(entry)
		require.Nil(t, relayThroughNode2(t, c, []*raftpb.Entry{entry}), "the relay passed on its own entry for one with %s", name)
	}
}

func FuzzDecodeRelayMessages(f *testing.F) {
	entries := []*raftpb.Entry{{Term: new(uint64(2)), Index: new(uint64(8)), Data: []byte("batch")}}
	order := newRelayOrder(Envelope{message: &raftpb.Message{Type: raftpb.MsgApp.Enum(), To: new(uint64(3)), Index: new(uint64(7)), Entries: entries}})
	relayed := order.buildAppend(1, entries)
	f.Add(order.encode()[1:])
	f.Add(append(relayed.payload[1:], relayed.tail...))
	f.Fuzz(func(t *testing.T, body []byte) {
		if order, err := DecodeRelayOrder(body); err == nil {
			require.GreaterOrEqual(t, order.lastIndex, order.previousIndex)
			again, err := DecodeRelayOrder(order.encode()[1:])
			require.NoError(t, err)
			require.Equal(t, order.encode(), again.encode())
		}
		if _, envelope, err := DecodeRelayedAppend(body); err == nil {
			require.Equal(t, raftpb.MsgApp, envelope.message.GetType())
		}
	})
}
