package service

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/ledger"
)

func TestBulkWritesAreAdmittedWithTheirRuleChecks(t *testing.T) {
	rules := []ledger.Rule{{Name: "a", Write: "container/{id}", RequiresAbsent: "hold/{id}/"}, {Name: "b", Write: "container/{id}", RequiresAbsent: "claim/{id}/"}}
	s := New(Options{GetRules: func() []byte { return ledger.EncodeRules(rules) }})
	request := transaction.Request{Conditions: []transaction.Condition{{Kind: transaction.PrefixAbsent, Key: []byte("lock/")}}}
	for index := range 50 {
		request.Writes = append(request.Writes, transaction.Write{Key: fmt.Append(nil, "container/", index)}, transaction.Write{Key: fmt.Append(nil, "event/", index)})
	}
	resource, cost := s.estimateCost([]transaction.Request{request})
	require.Equal(t, admission.BulkWrites, resource)
	require.Equal(t, request.EstimateCost()+(1+2*50)*transaction.PrefixCheckCost, cost)
}
