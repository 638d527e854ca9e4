package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"
)

const (
	heavyClientCount = 32
	// maxHeavyWritesPerClient bounds the growth of the ledger to about 300 MiB.
	maxHeavyWritesPerClient = 38
)

// sendHeavyRequests sends large requests until ctx ends, and only counts their status codes.
func (r *recorder) sendHeavyRequests(ctx context.Context) map[string]int {
	keys, value := make([]string, coldKeyCount), make([]byte, 1<<20)
	for index := range keys {
		keys[index] = formatColdKey(index)
	}
	_, _ = rand.Read(value) // It never fails.
	var mutex sync.Mutex
	counts := map[string]int{}
	runWorkers(heavyClientCount, func(index int) {
		kind := []operationKind{kindWrite, kindScan, kindMultiGet, kindHistory}[index%4]
		content := map[operationKind]request{
			kindWrite:    {method: http.MethodPut, path: fmt.Sprint("/v1/kv/heavy/", index), body: value},
			kindScan:     {path: "/v1/kv?limit=10000"},
			kindMultiGet: {method: http.MethodPost, path: "/v1/reads", body: encodeJSON(map[string][]string{"keys": keys})},
			kindHistory:  {path: "/v1/history/" + formatHotKey(0) + "?limit=1000"},
		}[kind]
		for sentCount := 0; ctx.Err() == nil && (kind != kindWrite || sentCount < maxHeavyWritesPerClient); sentCount++ {
			statusCode := statusNoResponse
			r.streamResponse(r.drawNodeIndex(), content, 5*time.Second, func(received int, body io.Reader) {
				if _, err := io.Copy(io.Discard, body); err == nil {
					statusCode = received
				}
			})
			mutex.Lock()
			counts[fmt.Sprintf("%s/%d", kind, statusCode)]++
			mutex.Unlock()
			if statusCode != http.StatusOK {
				time.Sleep(retryDelay)
			}
		}
	})
	return counts
}
