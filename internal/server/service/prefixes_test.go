package service

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// indexingLedger has one key under every prefix. Its first emptyPageCount pages end before that key.
type indexingLedger struct {
	version2Ledger
	emptyPageCount int
}

func (l *indexingLedger) ScanItemsAsOf(_ context.Context, scan transaction.ScanRange, _ ledger.TransactionID) (transaction.Page, error) {
	if l.emptyPageCount--; l.emptyPageCount >= 0 {
		return transaction.Page{HasMore: true, NextStartAfter: scan.StartAfter}, nil
	}
	return transaction.Page{Items: []transaction.Item{{Key: scan.Prefix, ID: ledger.GenesisID}}}, nil
}

func TestPrefixCheckContinuesAfterAnEmptyFirstPage(t *testing.T) {
	s, _, call := startGateCall(t, OperationWrite)
	s.ledger = &indexingLedger{emptyPageCount: 2}
	exists, err := s.hasPrefixBefore(call, []byte("hold/"), &ledger.Record{ID: ledger.GenesisID})
	require.NoError(t, err)
	require.True(t, exists)

	s.ledger = &indexingLedger{emptyPageCount: 2}
	call.RestartTimeout(time.Nanosecond)
	<-call.Done()
	_, err = s.hasPrefixBefore(call, []byte("hold/"), &ledger.Record{ID: ledger.GenesisID})
	require.ErrorIs(t, err, cluster.ErrTimeout)
}
