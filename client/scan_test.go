package client

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// newScriptedClient answers each request, whose query must contain exchanges[i][0], with exchanges[i][1].
func newScriptedClient(t *testing.T, exchanges ...[2]string) *Client {
	t.Helper()
	var requestCount atomic.Int64
	return newMockClient(t, Options{}, startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
		exchange := exchanges[requestCount.Add(1)-1]
		assert.Contains(t, request.URL.RawQuery+"&", exchange[0]+"&")
		if strings.HasPrefix(exchange[1], `{"error"`) {
			writer.WriteHeader(http.StatusBadRequest)
		}
		fmt.Fprint(writer, exchange[1])
	}))
}

func TestScanAllContinuesAtTheFirstVersionAcrossEmptyPages(t *testing.T) {
	for lastResponse, expectedErr := range map[string]error{
		`{"items":[{"key":"z"}],"read_at":"2.7"}`:                             nil,
		`{"items":[{"key":"z"}],"read_at":"2.8"}`:                             ErrInvalidResponse,
		`{"items":[],"has_more":true,"next_start_after":"b","read_at":"2.7"}`: ErrInvalidResponse,
		`{"items":[],"has_more":true,"read_at":"2.7"}`:                        ErrInvalidResponse,
	} {
		c := newScriptedClient(t,
			[2]string{"limit=1&prefix=", `{"items":[{"key":"a"}],"has_more":true,"read_at":"2.7"}`},
			[2]string{"as_of=2.7&limit=1&prefix=&start_after=a", `{"items":[],"has_more":true,"next_start_after":"a","read_at":"2.7"}`},
			[2]string{"as_of=2.7&limit=1&prefix=&start_after=a", `{"items":[],"has_more":true,"next_start_after":"m","read_at":"2.7"}`},
			[2]string{"as_of=2.7&limit=1&prefix=&start_after=m", lastResponse})
		var keys []string
		var lastErr error
		for item, err := range c.ScanAll(t.Context(), ScanOptions{Limit: 1}, Session) {
			keys, lastErr = append(keys, item.Key), err
		}
		require.ErrorIs(t, lastErr, expectedErr)
		if expectedErr == nil {
			require.Equal(t, []string{"a", "z"}, keys)
		}
	}
}

func TestListPrincipalsReturnsOneVersionAfterAChange(t *testing.T) {
	const changesQuery = "changed_after=2.7&start_after="
	mixedPages := [][2]string{
		{"10000&start_after=", `{"items":[{"name":"b","revoked":true}],"has_more":true,"changed_at":"2.7"}`},
		{"10000&start_after=b", `{"items":[{"name":"c"}],"changed_at":"2.9"}`},
	}
	repeatedPages := [][2]string{
		{"10000&start_after=", `{"items":[{"name":"a"}],"has_more":true,"changed_at":"2.9"}`},
		{"10000&start_after=a", `{"items":[{"name":"b"},{"name":"c"}],"changed_at":"2.9"}`},
	}
	for name, exchanges := range map[string][][2]string{
		"one page of changes": {{changesQuery, `{"items":[{"name":"a"},{"name":"b"}],"changed_at":"2.10","managed_count":3}`}},
		"changes between pages of changes": {
			{changesQuery, `{"items":[{"name":"a"}],"has_more":true,"changed_at":"2.10","managed_count":3}`},
			{changesQuery + "a", `{"items":[],"changed_at":"2.11","managed_count":3}`},
			{"changed_after=2.10&start_after=", `{"items":[{"name":"b"}],"changed_at":"2.12","managed_count":3}`},
		},
		"a principal is no longer managed": append([][2]string{{changesQuery, `{"items":[{"name":"d"}],"changed_at":"2.9","managed_count":2}`}}, repeatedPages...),
	} {
		principals, err := newScriptedClient(t, slices.Concat(mixedPages, exchanges)...).ListPrincipals(t.Context())
		require.NoError(t, err, name)
		require.Equal(t, []Principal{{Name: "a"}, {Name: "b"}, {Name: "c"}}, principals, name)
	}
}

func TestListPrincipalsRefusesPagesWithoutAVersion(t *testing.T) {
	pages := [][2]string{{"10000&start_after=", `{"items":[{"name":"b"}],"has_more":true}`}, {"10000&start_after=b", `{"items":[{"name":"c"}]}`}}
	_, err := newScriptedClient(t, pages...).ListPrincipals(t.Context())
	require.ErrorIs(t, err, ErrInvalidResponse)
}

func TestGetManyAsOfDividesKeysWhoseValuesAreTooLarge(t *testing.T) {
	tooLarge := respondWith(http.StatusRequestEntityTooLarge, formatFailure(ErrTooLarge, OutcomeRefused))
	found := respondWith(http.StatusOK, `{"items":[{"key":"a"}],"read_at":"2.7"}`)
	node := startMockNode(t, respondInSequence(tooLarge, found, tooLarge, found, found, tooLarge))
	_, err := newMockClient(t, Options{}, node).GetManyAsOf(t.Context(), strings.Split("abcde", ""), TransactionID{Term: 2, Version: 7})
	require.ErrorIs(t, err, ErrTooLarge, "one key cannot be divided")
	expected := []string{`["a","b","c","d","e"]`, `["a","b"]`, `["c","d"]`, `["c"]`, `["d"]`, `["e"]`}
	require.Len(t, node.getRequests(), len(expected))
	for index, request := range node.getRequests() {
		require.Contains(t, request, expected[index])
	}
}
