package client

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestKeysAndValuesSurviveTheAPI(t *testing.T) {
	c, _ := startAPINodes(t, nil)
	expected := map[string][]byte{"large": bytes.Repeat([]byte{0}, 1<<20), strings.Repeat(".", 1024): {}}
	for _, key := range []string{".", "..", "/", "a/../b", "a//b/", "%2F", "a+b c", "?x=1&y#z", "\x00\r\n", `"\`, "港🚢"} {
		expected[key] = []byte(key)
	}
	random := rand.New(rand.NewPCG(3, 4))
	for range 100 {
		key, value := string([]rune{random.Int32N(0x100), random.Int32N(0x80), random.Int32N(0xd000)}), make([]byte, random.IntN(4))
		for index := range value {
			value[index] = byte(random.Uint32())
		}
		expected[key] = value
	}
	for key, value := range expected {
		result, err := c.Put(t.Context(), key, value, RequireAbsent(key))
		require.NoError(t, err)
		item, err := c.Get(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, Item{Key: key, Value: value, TransactionID: result.TransactionID, ReadAt: result.TransactionID}, item)
	}

	actual := map[string][]byte{}
	for item, err := range c.ScanAll(t.Context(), ScanOptions{Limit: 1}, Session) {
		require.NoError(t, err)
		actual[item.Key] = item.Value
	}
	require.Equal(t, expected, actual)
	page, err := c.GetMany(t.Context(), append(slices.Collect(maps.Keys(expected)), "missing"), Session)
	require.NoError(t, err)
	require.Len(t, page.Items, len(expected))
}

func TestAPIErrorsAreTyped(t *testing.T) {
	c, _ := startAPINodes(t, nil)
	result, err := c.Put(t.Context(), "key", []byte("a"))
	require.NoError(t, err)
	_, err = c.Delete(t.Context(), "key", RequireExists("key"), RequireValue("key", []byte("b")))
	require.Equal(t, 1, requireFailure(t, err, ErrConditionFailed, OutcomeRefused).ConditionIndex)
	result, err = c.Delete(t.Context(), "key", RequireTransactionID("key", result.TransactionID))
	require.NoError(t, err)
	_, err = c.Get(t.Context(), "key")
	require.Equal(t, result.TransactionID, requireFailure(t, err, ErrNotFound, "").ReadAt)
	for _, valueBytes := range []int{1<<20 + 1, 16 << 20} {
		_, err = c.Put(t.Context(), "key", make([]byte, valueBytes))
		requireFailure(t, err, ErrTooLarge, OutcomeRefused)
	}
}

func TestStatusCallsMatchTheAPI(t *testing.T) {
	c, backend := startAPINodes(t, nil)
	submission, err := c.Submit(t.Context(), Transaction{Writes: []Write{{Key: "key"}}})
	require.NoError(t, err)
	result, err := c.WaitForCommit(t.Context(), submission)
	require.NoError(t, err)
	require.Equal(t, submission.TransactionID, result.TransactionID)
	transactionStatus, err := c.GetTransactionStatus(t.Context(), result.TransactionID)
	require.NoError(t, err)
	require.Equal(t, StatusCommitted, transactionStatus)

	checkpoint, err := c.GetCheckpoint(t.Context())
	require.NoError(t, err)
	require.Equal(t, Checkpoint{Version: 1, Root: "ab" + strings.Repeat("0", 62), Note: "note\n"}, checkpoint)

	status, err := c.GetStatus(t.Context())
	require.NoError(t, err)
	expected, err := json.Marshal(backend.GetStatus())
	require.NoError(t, err)
	actual, err := json.Marshal(status)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual))
}

func TestConcurrentUpdatesApplyExactlyOnceUnderFaults(t *testing.T) {
	const workerCount, updateCount = 4, 30
	c, backend := startAPINodes(t, rand.New(rand.NewPCG(5, 6)))
	keys := []string{"a", "b"}
	appendByte := func(items map[string]Item) ([]Write, error) {
		return []Write{{Key: "a", Value: append(items["a"].Value, 'a')}, {Key: "b", Value: append(items["b"].Value, 'b')}}, nil
	}
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for range updateCount {
				_, err := c.Update(t.Context(), keys, appendByte)
				assert.NoError(t, err)
			}
		})
	}
	workers.Wait()
	for _, key := range keys {
		item, err := c.Get(t.Context(), key)
		require.NoError(t, err)
		require.Equal(t, strings.Repeat(key, workerCount*updateCount), string(item.Value))
	}
	require.Positive(t, backend.getFaultCount())
}

func TestStreamExecutesInOrderExactlyOnceUnderFaults(t *testing.T) {
	const transactionCount = 10_000
	c, backend := startAPINodes(t, rand.New(rand.NewPCG(7, 8)))
	resultCount := 0
	stream := c.NewStream(t.Context(), func(result Result, err error) {
		resultCount++
		assert.NoError(t, err)
		assert.EqualValues(t, resultCount+1, result.TransactionID.Version)
	})
	// Each transaction requires the value of its predecessor.
	condition := RequireAbsent("key")
	for index := range transactionCount {
		value := []byte(strconv.Itoa(index))
		require.NoError(t, stream.Send(Transaction{Conditions: []Condition{condition}, Writes: []Write{{Key: "key", Value: value}}}))
		condition = RequireValue("key", value)
	}
	require.NoError(t, stream.Close())
	require.Equal(t, transactionCount, resultCount)
	require.Equal(t, backend.GetStatus().Committed, c.GetSessionToken())
	require.Positive(t, backend.getFaultCount())
}
