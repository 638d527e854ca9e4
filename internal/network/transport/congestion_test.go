package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
)

func TestBusyStreamDoesNotStayCongested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter congestionMeter
		// The receiver pauses once, and then acknowledges each frame when the next is sent.
		meter.recordFrame(MaxMessageBytes, 0)
		time.Sleep(congestionDelay)
		require.True(t, meter.checkCongestion(0))
		meter.recordFrame(MaxMessageBytes, meter.endOffset)
		for range 20 {
			acknowledgedBytes := meter.endOffset
			meter.recordFrame(MaxMessageBytes, acknowledgedBytes)
			time.Sleep(2 * acknowledgementInterval)
			require.False(t, meter.checkCongestion(acknowledgedBytes))
		}
	})
}

func TestStreamIsCongestedUntilItsQueueIsDelivered(t *testing.T) {
	const messageCount = 8
	firstOptions, secondOptions := newPairOptions(t)
	first, second := startPair(t, firstOptions, secondOptions)
	require.False(t, first.IsCongested(2))
	// The Handler of second blocks until receiveSequence.
	for number := range messageCount {
		require.True(t, first.Send(2, cluster.DataStream, newNumberedMessage(number, 64<<10)))
	}
	waitUntil(t, "the stream is congested", func() bool { return first.IsCongested(2) })
	second.receiveSequence(t, messageCount)
	waitUntil(t, "the congestion has ended", func() bool { return !first.IsCongested(2) })
}

func TestResetDataStreamDiscardsItsQueue(t *testing.T) {
	firstOptions, secondOptions := newPairOptions(t)
	first, _ := startPair(t, firstOptions, secondOptions)
	// The Handler of the second node blocks, so only the reset can end the congestion.
	for number := range 8 {
		require.True(t, first.Send(2, cluster.DataStream, newNumberedMessage(number, 64<<10)))
	}
	waitUntil(t, "the stream is congested", func() bool { return first.IsCongested(2) })
	first.ResetDataStream(2)
	waitUntil(t, "a stream without a queue is open", func() bool { return first.getPeer(2).links[cluster.DataStream].isConnected() && !first.IsCongested(2) })
}
