package forward

import (
	"testing"

	"hubbard.example/ledgerkv/internal/base/codec/codectest"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

func FuzzDecodeRequests(f *testing.F) {
	sample := []Request{
		{CorrelationID: CorrelationID{Submission: 1 << 63, Index: 999}, WaitAccepted: true, Principal: []byte("principal"), ClientID: []byte("client"), Number: 7, Content: []byte{0, 0}, Findings: []byte{1}},
		{Principal: []byte{}, ClientID: []byte{}, Content: []byte{}, Credential: transaction.Credential{IsStated: true, CertificateSHA256: "2080"}},
		{Reserved: true, CreateOnly: transaction.WriteSet{0, 2}, Principal: []byte{}, ClientID: []byte{}, Content: []byte{}},
	}
	codectest.FuzzDecoder(f, sample, func(requests []Request) []byte { return EncodeRequests(requests)[1:] }, DecodeRequests)
}

func FuzzDecodeReplies(f *testing.F) {
	sample := []Reply{
		{CorrelationID: CorrelationID{Submission: 1 << 63, Index: 999}, Result: transaction.Result{Code: transaction.Committed, ID: ledger.TransactionID{Term: 2, Version: 300}}},
		{Result: transaction.Result{Code: transaction.ConditionFailed, ConditionIndex: 3, RefusedAt: 299}},
	}
	codectest.FuzzDecoder(f, sample, func(replies []Reply) []byte { return EncodeReplies(replies)[1:] }, DecodeReplies)
}

func FuzzDecodeCancellation(f *testing.F) {
	codectest.FuzzDecoder(f, []uint64{1 << 63, 0}, func(submissions []uint64) []byte { return EncodeCancellation(submissions)[1:] }, DecodeCancellation)
}
