package service

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// upgradedLeader answers as a leader at cluster version 3.
type upgradedLeader struct {
	Backend
	committedCount int
}

func (l *upgradedLeader) SubmitRequests(_ context.Context, requests []transaction.Request, results []transaction.Result, _ bool) {
	for index, request := range requests {
		if results[index].Code = transaction.Unavailable; !transaction.MayBeUnconvertedEntry(request.ClientID, request.Origin) {
			results[index].Code = transaction.Committed
			l.committedCount++
		}
	}
}

func TestNoLineOvertakesAnUnconvertedEntry(t *testing.T) {
	s, _, call := startGateCall(t, OperationWrite)
	leader, group := &upgradedLeader{}, &Group{}
	s.backend = leader
	for _, clientID := range []string{"first", "gate.0@0123abcd", "last"} {
		group.AddLine(transaction.Request{ClientID: []byte(clientID), Number: 1, Writes: []transaction.Write{{Key: []byte("key")}}}, nil)
	}
	var codes []*Code
	s.ExecuteGroup(call, group, nil, func(_ []transaction.Write, _ transaction.Result, failure *Error) {
		if failure != nil {
			codes = append(codes, failure.Code)
		}
	})
	require.Equal(t, 1, leader.committedCount, "count of committed lines")
	require.Equal(t, []*Code{CodeUnavailable, CodeUnavailable}, codes)
}
