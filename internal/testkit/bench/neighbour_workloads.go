package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// neighbourWorkload is a kind of valid request that is heavy by itself, or in numbers.
type neighbourWorkload struct {
	// clientCount is the default.
	clientCount int
	dataset     neighbourDataset
	sendRequest func(context.Context, *neighbourClient) error
	// sendsOnce ends a client at its first answer.
	sendsOnce bool
}

type neighbourDataset struct {
	transactionCount int
	buildWrites      func(index int) []client.Write
}

const (
	largeValuePrefix = neighbourKeyPrefix + "large/"
	largeValueCount  = 100
	largeScanTarget  = "/v1/kv?prefix=" + largeValuePrefix
)

var (
	largeValues = neighbourDataset{largeValueCount, func(index int) []client.Write {
		return []client.Write{newRandomWrite(largeValuePrefix+strconv.Itoa(index), transaction.MaxValueBytes)}
	}}
	largePage = expectedAnswer{`"key":`, 1, largeValueCount}
)

// docs/performance.md describes each workload.
var neighbourWorkloads = map[string]neighbourWorkload{
	"condition-stream":     {clientCount: 1, dataset: largeValues, sendRequest: newConditionStreamSender(1000, 20)},
	"wide-conditions":      {clientCount: 1, dataset: largeValues, sendRequest: newConditionStreamSender(3, transaction.MaxOperationCount-1)},
	"wide-transactions":    {clientCount: 4000, sendRequest: newTransactionSender("wide", transaction.MaxOperationCount, 16), sendsOnce: true},
	"maximal-transactions": {clientCount: 1, sendRequest: newTransactionSender("maximal", transaction.MaxOperationCount, transaction.MaxContentBytes/transaction.MaxOperationCount-28)},
	"large-writes":         {clientCount: 16, sendRequest: newTransactionSender("document", 1, transaction.MaxValueBytes)},
	"history":              newHistoryWorkload("hot", 2020, 1000, 0),
	"large-record-history": newHistoryWorkload("small", 2000, 20, 4),
	"scans":                {clientCount: 8, dataset: largeValues, sendRequest: newSender(largeScanTarget, nil, largePage)},
	"stalled-scans":        {clientCount: 30, dataset: largeValues, sendRequest: sendStalledScan},
}

func newRandomWrite(key string, valueBytes int) client.Write {
	write := client.Write{Key: key, Value: make([]byte, valueBytes)}
	_, _ = rand.Read(write.Value) // It never fails.
	return write
}

func newConditionStreamSender(lineCount, conditionCount int) func(context.Context, *neighbourClient) error {
	return newSender("/v1/transactions/stream", func(int) (body []byte) {
		for lineIndex := range lineCount {
			body = append(body, `{"conditions":[`...)
			for index := range conditionCount {
				body = fmt.Appendf(body, `{"key":"%s%d","exists":true},`, largeValuePrefix, (lineIndex*conditionCount+index)%largeValueCount)
			}
			body = append(body[:len(body)-1], `],"writes":[{"key":"`+neighbourKeyPrefix+`checked","value":"v"}]}`+"\n"...)
		}
		return body
	}, expectedAnswer{`"committed"`, lineCount, lineCount})
}

func newTransactionSender(name string, writeCount, valueBytes int) func(context.Context, *neighbourClient) error {
	return newSender("/v1/transactions", func(clientIndex int) []byte {
		start, end := fmt.Sprintf(`{"key":"%s%s/%d/`, neighbourKeyPrefix, name, clientIndex), `","value":"`+strings.Repeat("v", valueBytes)+`"},`
		body := []byte(`{"writes":[`)
		for index := range writeCount {
			body = append(strconv.AppendInt(append(body, start...), int64(index), 10), end...)
		}
		return append(body[:len(body)-1], "]}"...)
	}, expectedAnswer{`"committed"`, 1, 1})
}

// newHistoryWorkload reads a small key, each of whose records also has otherValueCount values of 1 MB.
func newHistoryWorkload(name string, clientCount, recordCount, otherValueCount int) neighbourWorkload {
	key := neighbourKeyPrefix + name
	return neighbourWorkload{
		clientCount: clientCount,
		dataset: neighbourDataset{recordCount, func(int) []client.Write {
			writes := []client.Write{newRandomWrite(key, 16)}
			for index := range otherValueCount {
				writes = append(writes, newRandomWrite(fmt.Sprint(key, "/", index), 1e6))
			}
			return writes
		}},
		sendRequest: newSender(fmt.Sprintf("/v1/history/%s?limit=%d", key, recordCount), nil, expectedAnswer{`"transaction_id":`, 1, recordCount}),
	}
}

// sendStalledScan requests a large page from the first node, and never reads it.
func sendStalledScan(ctx context.Context, c *neighbourClient) error {
	response, err := c.startRequest(ctx, http.MethodGet, c.endpoints[0]+largeScanTarget)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return c.readAnswer(response.Body, largePage)
	}
	defer response.Body.Close()
	<-ctx.Done()
	return ctx.Err()
}
