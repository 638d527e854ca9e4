package client

import (
	"fmt"
	"net/http"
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

func TestListPrincipalsStartsAgainAfterAChange(t *testing.T) {
	principals, err := newScriptedClient(t,
		[2]string{"start_after=", `{"items":[{"name":"b"}],"has_more":true,"changed_at":"2.7"}`},
		[2]string{"start_after=b", `{"items":[{"name":"c"}],"changed_at":"2.9"}`},
		[2]string{"start_after=", `{"items":[{"name":"a"}],"has_more":true,"changed_at":"2.9"}`},
		[2]string{"start_after=a", `{"items":[{"name":"b"},{"name":"c"}],"changed_at":"2.9"}`},
	).ListPrincipals(t.Context())
	require.NoError(t, err)
	require.Equal(t, []Principal{{Name: "a"}, {Name: "b"}, {Name: "c"}}, principals)
}

func TestReadAsOfSkipsNodesThatLackTheParameter(t *testing.T) {
	refuseAsOf := func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(writer, `{"error":{"code":"invalid_request","message":"unknown query parameter \"as_of\""}}`)
	}
	first, second := startMockNode(t, refuseAsOf), startMockNode(t, refuseAsOf)
	upgraded := startMockNode(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"items":[{"key":"a"}],"read_at":"2.7"}`)
	})
	options := ScanOptions{AsOf: TransactionID{Term: 2, Version: 7}}

	page, err := newMockClient(t, Options{}, first, second, upgraded).Scan(t.Context(), options)
	require.NoError(t, err)
	require.Len(t, page.Items, 1)
	page, err = newMockClient(t, Options{}, first, second, upgraded).GetManyAsOf(t.Context(), []string{"a"}, options.AsOf)
	require.NoError(t, err)
	require.Len(t, page.Items, 1)
	_, err = newMockClient(t, Options{}, first, second).Scan(t.Context(), options)
	require.ErrorIs(t, err, ErrInvalidRequest)
	require.NotErrorIs(t, err, ErrTimeout)
}
