package client

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPagesGrowOnlyAsFarAsTheLinkAllows(t *testing.T) {
	options := Options{Timeout: 30 * time.Second, AttemptTimeout: 6 * time.Second}
	for duration, expectedLimit := range map[time.Duration]int{0: 1600, time.Second: 800, 4 * time.Second: 200, time.Minute: defaultPageLimit} {
		require.Equal(t, expectedLimit, options.computeNextPageLimit(400, 400, duration), "the limit after a page that took %v", duration)
	}
}

func TestIteratorsGrowTheirPages(t *testing.T) {
	for _, test := range []struct {
		name                         string
		limit, valueBytes, itemCount int
		expectedLimits               []int
	}{
		{"small values", 0, 1, 9000, []int{100, 400, 1600, 6400, 7700}},
		{"large values", 0, 16 << 10, 150, []int{100, 100}},
		{"explicit limit", 7, 1, 15, []int{7, 7, 7}},
	} {
		t.Run(test.name, func(t *testing.T) {
			var mutex sync.Mutex
			var limits []int
			sentCount := 0
			// Each page is valid both as a scan and as a history.
			node := startMockNode(t, func(writer http.ResponseWriter, request *http.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				limit, _ := strconv.Atoi(cmp.Or(request.URL.Query().Get("limit"), "100"))
				limits = append(limits, limit)
				var items []string
				for ; len(items) < limit && sentCount < test.itemCount; sentCount++ {
					items = append(items, fmt.Sprintf(`{"key":"%05d","value":"%s","transaction_id":"1.%d"}`, sentCount, strings.Repeat("v", test.valueBytes), 10_000-sentCount))
				}
				fmt.Fprintf(writer, `{"key":"k","items":[%s],"has_more":%t,"read_at":"1.10000"}`, strings.Join(items, ","), sentCount < test.itemCount)
			})
			c := newMockClient(t, Options{Timeout: time.Hour, AttemptTimeout: time.Hour}, node)
			requirePages := func(itemCount int) {
				t.Helper()
				mutex.Lock()
				defer mutex.Unlock()
				require.Equal(t, test.itemCount, itemCount)
				require.InEpsilonSlice(t, test.expectedLimits, limits, 0.1)
				limits, sentCount = nil, 0
			}
			itemCount := 0
			for _, err := range c.ScanAll(t.Context(), ScanOptions{Limit: test.limit}) {
				require.NoError(t, err)
				itemCount++
			}
			requirePages(itemCount)
			itemCount = 0
			for _, err := range c.IterateHistory(t.Context(), "k", HistoryOptions{Limit: test.limit}) {
				require.NoError(t, err)
				itemCount++
			}
			requirePages(itemCount)
		})
	}
}
