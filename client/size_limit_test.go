package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOversizedContentIsNotSent(t *testing.T) {
	node := startMockNode(t, respondCommitted)
	c := newMockClient(t, Options{}, node)
	value, key := make([]byte, maxTransactionJSONBytes), strings.Repeat("k", maxTransactionJSONBytes+1)

	_, err := c.Put(t.Context(), "key", value)
	requireFailure(t, err, ErrTooLarge, OutcomeRefused)
	_, err = c.Delete(t.Context(), "key", RequireValue("key", value))
	requireFailure(t, err, ErrTooLarge, OutcomeRefused)
	stream := c.NewStream(t.Context(), func(Result, error) { t.Error("a transaction that was not sent has a result") })
	requireFailure(t, stream.Send(Transaction{Writes: []Write{{Key: "key", Value: value}}}), ErrTooLarge, OutcomeRefused)
	require.NoError(t, stream.Close())

	_, err = c.Get(t.Context(), key)
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = c.GetMany(t.Context(), []string{key[:len(key)/2], key[len(key)/2:]})
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = c.GetHistory(t.Context(), key, HistoryOptions{})
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = c.Scan(t.Context(), ScanOptions{Prefix: key})
	require.ErrorIs(t, err, ErrTooLarge)
	require.Zero(t, node.acceptCount.Load())
}
