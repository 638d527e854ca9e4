package main

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"hubbard.example/ledgerkv/internal/testkit/bench"
	"hubbard.example/ledgerkv/ledger"
)

// mockStore holds one key. Each call advances the revision, as other terminals would.
type mockStore struct {
	pb.KVClient
	item                 *mvccpb.KeyValue
	revision, writeCount int64
	// responseErrors replace the first responses, after the transaction has executed.
	responseErrors []error
}

func (s *mockStore) Txn(_ context.Context, request *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	s.revision++
	response := &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: s.revision}, Succeeded: s.item == nil}
	if compare := request.Compare[0]; compare.Target == pb.Compare_VALUE {
		response.Succeeded = s.item != nil && bytes.Equal(compare.GetValue(), s.item.Value)
	}
	if response.Succeeded {
		s.item = &mvccpb.KeyValue{Value: request.Success[0].GetRequestPut().Value, ModRevision: s.revision}
		s.writeCount++
	} else if len(request.Failure) > 0 {
		read := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{s.item}}
		response.Responses = []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: read}}}
	}
	if len(s.responseErrors) == 0 {
		return response, nil
	}
	err := s.responseErrors[0]
	s.responseErrors = s.responseErrors[1:]
	return nil, err
}

func newTransaction(expectedValue string) *bench.Transaction {
	transaction := &bench.Transaction{RequestNumber: 1, Writes: []bench.Write{{Key: []byte("key"), Value: []byte("new")}}}
	if expectedValue != "" {
		transaction.Conditions = []bench.Condition{{Key: []byte("key"), Value: []byte(expectedValue)}}
	}
	return transaction
}

func TestRetryAfterLostResponseKeepsOutcome(t *testing.T) {
	for name, test := range map[string]struct {
		item               *mvccpb.KeyValue
		conditionValue     string
		expectedID         ledger.TransactionID
		expectedWriteCount int64
	}{
		"handoff":       {&mvccpb.KeyValue{Value: []byte("old")}, "old", newTransactionID(1), 1},
		"stale handoff": {&mvccpb.KeyValue{Value: []byte("old")}, "older", ledger.TransactionID{}, 0},
		"preload":       {nil, "", newTransactionID(1), 1},
	} {
		t.Run(name, func(t *testing.T) {
			store := &mockStore{item: test.item, responseErrors: []error{rpctypes.ErrGRPCTimeout, rpctypes.ErrGRPCRequestTooManyRequests}}
			terminal := newConnection([]pb.KVClient{store}, time.Minute)
			// The second call is how the generator resolves an unknown outcome.
			for _, expectedRetryCount := range []int{2, 0} {
				outcome, err := terminal.Execute(t.Context(), newTransaction(test.conditionValue))
				require.NoError(t, err)
				require.Equal(t, bench.Outcome{ID: test.expectedID, RetryCount: expectedRetryCount}, outcome)
				require.Equal(t, test.expectedWriteCount, store.writeCount)
			}
		})
	}
}

func TestExhaustedQuotaFailsRun(t *testing.T) {
	store := &mockStore{responseErrors: []error{rpctypes.ErrGRPCNoSpace}}
	_, err := newConnection([]pb.KVClient{store}, time.Minute).Execute(t.Context(), newTransaction(""))
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoSpace)
}
