package service

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/internal/server/history"
	"hubbard.example/ledgerkv/ledger"
)

// mockLedger has an endless history of value, whose read fails with err after itemCount items.
type mockLedger struct {
	LedgerBackend
	value     []byte
	itemCount int
	err       error
}

func (l mockLedger) VisitHistory(_ context.Context, _ HistoryQuery, visit history.Visitor) (ledger.TransactionID, error) {
	for range l.itemCount {
		if !visit(&ledger.Record{}, &ledger.Write{Value: l.value}, false) {
			return ledger.GenesisID, nil
		}
	}
	return ledger.GenesisID, l.err
}

func TestHistoryUnderOverloadReturnsTheItemsThatItHas(t *testing.T) {
	for name, testCase := range map[string]struct {
		backend       mockLedger
		expectedCount int
	}{
		"no worker for the third item": {mockLedger{itemCount: 2, err: cluster.ErrOverloaded}, 2},
		"no index after two items":     {mockLedger{itemCount: 2, err: cluster.ErrIndexUnavailable}, 2},
		"no worker for the first item": {mockLedger{err: cluster.ErrOverloaded}, 0},
		"no memory for the third item": {mockLedger{value: make([]byte, 35<<10), itemCount: 100}, 2},
		"no memory for the first item": {mockLedger{value: make([]byte, 1<<20), itemCount: 100}, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			limits, err := admission.ComputeLimits(1<<30, admission.MinDescriptorLimit, 8)
			require.NoError(t, err)
			client := admission.NewController(limits, func() int { return 0 }).AdmitConnection(nil)
			require.NoError(t, client.Acquire(client, admission.LargeMemory, limits.Capacities[admission.LargeMemory]))
			itemCount := 0
			s, call := New(Options{Ledger: testCase.backend}), &Call{GetBufferedBytes: func() int { return itemCount * len(testCase.backend.value) }}
			call.Start(client)
			defer call.Finish()
			call.RestartTimeout(time.Second)
			require.Nil(t, s.Authorize(call, OperationReadLedger))
			page, failure := s.ReadHistory(call, HistoryQuery{Key: []byte("key")}, 100, func(*ledger.Record, *ledger.Write) int {
				itemCount++
				return call.GetBufferedBytes()
			})
			require.Equal(t, testCase.expectedCount, itemCount, name)
			require.Equal(t, itemCount > 0, failure == nil && page.HasMore, name)
			require.Equal(t, itemCount == 0, failure != nil && failure.Code == CodeOverloaded, name)
		})
	}
}

func TestSlowHistoryPageEndsEarlyOnlyIfItHasWaited(t *testing.T) {
	for hasWaited, expectedCount := range map[bool]int{false: 5, true: 2} {
		synctest.Test(t, func(t *testing.T) {
			limits, err := admission.ComputeLimits(1<<30, admission.MinDescriptorLimit, 8)
			require.NoError(t, err)
			client := admission.NewController(limits, func() int { return 0 }).AdmitConnection(nil)
			s, call := New(Options{Ledger: mockLedger{itemCount: 5}}), &Call{GetBufferedBytes: func() int { return 0 }}
			call.Start(client)
			defer call.Finish()
			call.RestartTimeout(time.Minute)
			require.Nil(t, s.Authorize(call, OperationReadLedger))
			if hasWaited {
				require.NoError(t, client.Acquire(client, admission.Workers, limits.Capacities[admission.Workers]))
				time.AfterFunc(time.Millisecond, func() { client.Release(admission.Workers, 1) })
				require.NoError(t, client.Acquire(client, admission.Workers, 1))
			}
			itemCount := 0
			page, failure := s.ReadHistory(call, HistoryQuery{Key: []byte("key")}, 5, func(*ledger.Record, *ledger.Write) int {
				time.Sleep(maxContendedPageDuration / 2)
				itemCount++
				return 0
			})
			require.Nil(t, failure)
			require.True(t, page.HasMore)
			require.Equal(t, expectedCount, itemCount)
		})
	}
}
