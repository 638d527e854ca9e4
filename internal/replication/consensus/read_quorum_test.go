package consensus

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

// requestReadIndex returns the messages that the request causes at once, and does not deliver them.
func (m *testMember) requestReadIndex(context string) []testMessage {
	m.cluster.deliverMessages()
	m.node.RequestReadIndex([]byte(context))
	m.runTasks()
	return m.cluster.deliverOneHop(nil)
}

// deliverOneHop delivers those of messages that are between ids, and returns the responses.
func (c *testCluster) deliverOneHop(messages []testMessage, ids ...ledger.NodeID) (responses []testMessage) {
	for _, message := range messages {
		if message.isBetween(ids...) {
			c.members[message.recipientID].receiveMessage(message)
		}
	}
	responses, c.messages = c.messages, nil
	return responses
}

func TestReadQueryTakesOneRoundTripToAMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	committed := c.commitEntry(c.memberIDs...)
	for _, reader := range []*testMember{c.members[1], c.members[4]} {
		for context, expectedCount := range []int{4, 2, 2} {
			queries := reader.requestReadIndex(string(rune(context)))
			require.Len(t, queries, expectedCount)
			c.deliverOneHop(c.deliverOneHop(queries, c.memberIDs...), c.memberIDs...)
			require.Equal(t, committed.Index, reader.readIndexes[string(rune(context))])
		}
	}
}

func TestReadQueryNeedsTheLeaderAndADistinctMajority(t *testing.T) {
	t.Parallel()
	for _, reachableIDs := range [][]ledger.NodeID{{1, 2}, {2, 3, 4, 5}} {
		c := startCluster(t, 5)
		answers := c.deliverOneHop(c.members[2].requestReadIndex("read"), reachableIDs...)
		c.deliverOneHop(slices.Repeat(answers, 3), reachableIDs...)
		require.Empty(t, c.members[2].readIndexes, "reachable nodes: %v", reachableIDs)
	}
}

func TestReadQueryIsNotConfirmedByANodeOfALaterTerm(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	leader, reader := c.members[1].node, c.members[2].node
	c.members[1].node, c.members[2].node = nil, nil
	c.commitEntry(3, 4, 5)
	c.members[1].node, c.members[2].node = leader, reader
	answers := c.deliverOneHop(c.members[2].requestReadIndex("read"), c.memberIDs...)
	require.NotEmpty(t, answers, "the deposed leader answers")
	c.deliverOneHop(answers, c.memberIDs...)
	require.Empty(t, c.members[2].readIndexes)
}

func TestReadQueryIgnoresTheAnswerOfAnEarlierIncarnation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	queries := c.members[2].requestReadIndex("read")
	c.deliverOneHop(c.deliverOneHop(queries, 2, 3), 2, 3)
	reader := c.members[2].node
	c.members[2].node = nil
	c.members[3].rebootWithDisk(vfs.NewCrashableMem())
	c.waitUntilRejoined(3)
	c.members[2].node = reader
	answers := c.deliverOneHop(queries, 1, 2)
	require.Len(t, answers, 1)
	c.deliverOneHop(answers, 1, 2)
	require.Empty(t, c.members[2].readIndexes)
}

func TestReadQueryWithAnOutdatedMembershipFallsBackToRaft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	committed, reader := c.commitEntry(c.memberIDs...), c.members[2]
	next := *c.members[1].node.membership
	next.Version++
	c.members[1].node.ApplyMembership(&next)
	c.messages = c.deliverOneHop(c.deliverOneHop(reader.requestReadIndex("read"), c.memberIDs...), c.memberIDs...)
	require.Empty(t, reader.readIndexes)
	c.deliverMessages()
	require.Equal(t, committed.Index, reader.readIndexes["read"])
}

func TestReadAfterALostQueryFallsBackToRaft(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	committed, reader := c.commitEntry(c.memberIDs...), c.members[2]
	reader.requestReadIndex("lost")
	c.messages = reader.requestReadIndex("repeated")
	c.deliverMessages()
	require.Equal(t, committed.Index, reader.readIndexes["repeated"])
}
