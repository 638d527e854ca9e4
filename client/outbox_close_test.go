package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCloseDuringAHandlerKeepsItsAcknowledgement(t *testing.T) {
	c, _ := newOutboxClient(t)
	directory := t.TempDir()
	outbox := openTestOutbox(t, c, directory)
	appendTestEntries(t, outbox, newTestEntry("1", 1), newTestEntry("2", 1))
	resultCount := 0
	require.ErrorIs(t, outbox.Flush(t.Context(), func(OutboxResult) error {
		resultCount++
		require.NoError(t, outbox.Close())
		_, err := c.OpenOutbox(directory)
		require.ErrorContains(t, err, "another outbox", "opening while the handler runs")
		return nil
	}), ErrClosed)
	require.Equal(t, 1, resultCount)
	require.Equal(t, 1, openTestOutbox(t, c, directory).GetStatus().PendingCount)
}
