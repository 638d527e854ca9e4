package service

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// fullLedger has value at every key and under every prefix. It fails after readLimit reads.
type fullLedger struct {
	version2Ledger
	value     []byte
	readLimit int
}

func (l *fullLedger) GetItemAtVersion(_ context.Context, key []byte, _ ledger.Version) ([]transaction.Item, error) {
	item := transaction.Item{Key: key, Value: l.value, ID: ledger.GenesisID}
	if l.readLimit--; l.readLimit < 0 {
		return nil, cluster.ErrTimeout
	} else if string(key) == ledger.RulesKey {
		item.Value = ledger.EncodeRules([]ledger.Rule{{Name: "hold", Write: "container/{id}", RequiresAbsent: "hold/{id}/"}})
	}
	return []transaction.Item{item}, nil
}

func (l *fullLedger) ScanItemsAtVersion(ctx context.Context, scan transaction.ScanRange, version ledger.Version) (transaction.Page, error) {
	items, err := l.GetItemAtVersion(ctx, fmt.Appendf(nil, "%ssecret", scan.Prefix), version)
	return transaction.Page{Items: items}, err
}

func explainAs(t *testing.T, grant access.Grant, source LedgerBackend, request transaction.Request, conditionIndex int, prepare func(*laggingBackend, *Call)) *Error {
	s, backend, call := startGateCall(t, OperationWrite)
	record := newGateRecord("gate-old")
	record.Grants = []access.Grant{grant}
	backend.pendingRecords = []access.Record{record}
	require.Nil(t, s.refreshPrincipal(call))
	s.ledger, call.GetBufferedBytes = source, func() int { return 0 }
	if prepare != nil {
		prepare(backend, call)
	}
	expectedDeadline, _ := call.Deadline()
	_, refusal := s.completeResult(call, &request, transaction.Result{Code: transaction.ConditionFailed, ConditionIndex: uint32(conditionIndex), RefusedAt: 1})
	actualDeadline, _ := call.Deadline()
	require.Equal(t, expectedDeadline, actualDeadline)
	require.Equal(t, outcomeRefused, refusal.Code.Outcome)
	return refusal
}

func TestRefusalShowsOnlyWhatTheCallerMayRead(t *testing.T) {
	source, key := &fullLedger{value: []byte("secret"), readLimit: 100}, []byte("container/C1")
	request := transaction.Request{Conditions: []transaction.Condition{{Kind: transaction.KeyAbsent, Key: key}}, Writes: []transaction.Write{{Key: key}}}
	revoke := func(backend *laggingBackend, call *Call) {
		backend.pendingRecords = []access.Record{{Name: "gate-old", Revoked: true}}
		_, err := backend.GetItems(call, nil, 0, Consistency{})
		require.NoError(t, err)
	}
	for conditionIndex, expected := range map[int]FailedCheck{
		0: {Item: transaction.Item{Key: key}},
		transaction.AlreadyExists.GetConditionIndex(0): {Item: transaction.Item{Key: key}},
		transaction.RuleViolated.GetConditionIndex(0):  {Rule: "hold", Prefix: []byte("hold/C1/")},
	} {
		require.Equal(t, []FailedCheck{expected}, explainAs(t, access.Grant{Rights: access.Create}, source, request, conditionIndex, nil).Failures, "shows a secret")
		require.Equal(t, source.value, explainAs(t, access.Grant{Rights: access.AllRights}, source, request, conditionIndex, nil).Failures[0].Value)
		require.Empty(t, explainAs(t, access.Grant{Rights: access.AllRights}, source, request, conditionIndex, revoke).Failures, "shows a secret")
	}
}

func TestFailuresAreBounded(t *testing.T) {
	for _, test := range []struct {
		keyBytes, valueBytes, readLimit   int
		expectedCount, expectedValueCount int
	}{
		{20, 100, 1000, 999, 999},
		{20, maxShownValueBytes, 1000, 999, maxShownValuesBytes / maxShownValueBytes},
		{20, transaction.MaxValueBytes, 1000, maxExplanationReadBytes / transaction.MaxValueBytes, 0},
		{transaction.MaxKeyBytes, 0, 1000, maxFailuresBytes/(transaction.MaxKeyBytes+failureOverheadBytes) + 1, 0},
		{20, 100, 7, 7, 7},
		{20, 100, 0, 0, 0},
	} {
		var request transaction.Request
		for index := range 999 {
			request.Conditions = append(request.Conditions, transaction.Condition{Kind: transaction.KeyAbsent, Key: fmt.Appendf(nil, "%0*d", test.keyBytes, index)})
		}
		refusal := explainAs(t, access.Grant{Rights: access.AllRights}, &fullLedger{value: make([]byte, test.valueBytes), readLimit: test.readLimit}, request, 0, nil)
		valueCount := 0
		for _, check := range refusal.Failures {
			valueCount += min(len(check.Value), 1)
		}
		require.Equal(t, []int{test.expectedCount, test.expectedValueCount}, []int{len(refusal.Failures), valueCount}, "%+v", test)
		require.Equal(t, test.expectedCount == 999, refusal.AreFailuresComplete, "%+v", test)
	}
}

// sortedLedger ends its pages at random, also before their first item.
type sortedLedger struct {
	version2Ledger
	random *rand.Rand
	keys   []string
}

func (l *sortedLedger) ScanItemsAtVersion(_ context.Context, scan transaction.ScanRange, _ ledger.Version) (transaction.Page, error) {
	page := transaction.Page{NextStartAfter: scan.StartAfter}
	for _, key := range l.keys {
		if !strings.HasPrefix(key, string(scan.Prefix)) || key <= string(scan.StartAfter) || key >= string(scan.EndBefore) {
			continue
		}
		if page.HasMore = l.random.IntN(3) == 0; page.HasMore {
			break
		}
		page.Items, page.NextStartAfter = append(page.Items, transaction.Item{Key: []byte(key), ID: ledger.GenesisID}), []byte(key)
	}
	return page, nil
}

func TestRefusalNamesTheFirstKeyOfEachPrefix(t *testing.T) {
	for seed := range uint64(200) {
		source := &sortedLedger{random: rand.New(rand.NewPCG(seed, 0))}
		drawKey := func() (key string) {
			for range 1 + source.random.IntN(4) {
				key += []string{"\x00", "a", "/", "/", "é"}[source.random.IntN(5)]
			}
			return key
		}
		for range 40 {
			source.keys = append(source.keys, drawKey())
		}
		slices.Sort(source.keys)
		source.keys = slices.Compact(source.keys)
		var request transaction.Request
		var expected, actual []string
		for index := range 30 {
			prefix := drawKey()
			request.Conditions = append(request.Conditions, transaction.Condition{Kind: transaction.PrefixAbsent, Key: []byte(prefix)})
			if first := slices.IndexFunc(source.keys, func(key string) bool { return strings.HasPrefix(key, prefix) }); first >= 0 {
				expected = append(expected, fmt.Sprint(index, source.keys[first]))
			}
		}
		for _, check := range explainAs(t, access.Grant{Rights: access.AllRights}, source, request, 0, nil).Failures {
			actual = append(actual, fmt.Sprint(check.Index, string(check.Key)))
		}
		require.Equal(t, expected, actual, "seed=%d", seed)
	}
}
