package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
)

func TestStreamIsCongestedUntilItsQueueIsDelivered(t *testing.T) {
	const messageCount = 8
	firstOptions, secondOptions := newPairOptions(t)
	first, second := startPair(t, firstOptions, secondOptions)
	require.False(t, isCongested(first))
	// The Handler of second blocks until receiveSequence.
	for number := range messageCount {
		require.True(t, first.Send(2, cluster.DataStream, newNumberedMessage(number, 64<<10)))
	}
	waitUntil(t, "the stream is congested", func() bool { return isCongested(first) })
	second.receiveSequence(t, messageCount)
	waitUntil(t, "the congestion has ended", func() bool { return !isCongested(first) })
}

func TestResetDataStreamDiscardsItsQueue(t *testing.T) {
	firstOptions, secondOptions := newPairOptions(t)
	first, _ := startPair(t, firstOptions, secondOptions)
	// The Handler of the second node blocks, so only the reset can end the congestion.
	for number := range 8 {
		require.True(t, first.Send(2, cluster.DataStream, newNumberedMessage(number, 64<<10)))
	}
	waitUntil(t, "the stream is congested", func() bool { return isCongested(first) })
	first.ResetDataStream(2)
	waitUntil(t, "a stream without a queue is open", func() bool { return first.getPeer(2).links[linkmeter.Data].isConnected() && !isCongested(first) })
}

func isCongested(first *testNode) bool {
	return first.GetLinkEstimate(2, time.Now()).GetBudgetBytes() == 0
}
