package bench

import (
	"fmt"
	"math"
	"sync"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// backgroundWorkload is a kind of valid request that is heavy by itself, or in numbers.
type backgroundWorkload struct {
	// clientCount is the default.
	clientCount int
	dataset     *backgroundDataset
	sendRequest backgroundSender
	// unit names what sendRequest adds to unitCount. If it is empty, each answer counts as one.
	unit string
	// requestInterval, unless 0, limits the rate of each client, and the clients start evenly within it.
	requestInterval time.Duration
	// sendsOnce ends a client at its first answer, and stalls means that it never has one.
	sendsOnce, stalls bool
}

const (
	unitTransactions = "transactions"
	unitItems        = "items"

	maximalValueBytes = transaction.MaxContentBytes/transaction.MaxOperationCount - 28
)

// docs/internals/admission.md describes each workload.
var backgroundWorkloads = map[string]backgroundWorkload{
	"condition-stream":     {clientCount: 1, unit: unitTransactions, dataset: largeValues, sendRequest: newConditionStreamSender(streamLineCount, 20)},
	"wide-conditions":      {clientCount: 1, unit: unitTransactions, dataset: largeValues, sendRequest: newConditionStreamSender(3, transaction.MaxOperationCount-1)},
	"wide-transactions":    {clientCount: 4000, unit: unitTransactions, sendRequest: newTransactionSender("wide", transaction.MaxOperationCount, 16), sendsOnce: true},
	"maximal-transactions": {clientCount: 1, unit: unitTransactions, sendRequest: newTransactionSender("maximal", transaction.MaxOperationCount, maximalValueBytes)},
	"large-writes":         {clientCount: 16, unit: unitTransactions, sendRequest: newTransactionSender("document", 1, transaction.MaxValueBytes)},
	"streams":              {clientCount: 20, unit: unitTransactions, sendRequest: newWriteSender(streamTarget, streamLineCount, buildStreamBody)},
	"import":               {clientCount: 1, unit: unitTransactions, sendRequest: sendImport},

	"multi-gets":    {clientCount: 32, unit: unitItems, dataset: smallRows, sendRequest: sendMultiGet},
	"full-scans":    {clientCount: 8, unit: unitItems, dataset: smallRows, sendRequest: newScanSender(rowPrefix, 1)},
	"scans":         {clientCount: 8, unit: unitItems, dataset: largeValues, sendRequest: newScanSender(largeValuePrefix, 2)},
	"stalled-scans": {clientCount: 30, stalls: true, dataset: largeValues, sendRequest: newStalledSender("/v1/kv?prefix="+largeValuePrefix, 1)},

	"history":               newHistoryWorkload("hot", 2020, 1000, 0),
	"large-record-history":  newHistoryWorkload("small", 2000, 20, 4),
	"hot-key-history":       {clientCount: 32, unit: unitItems, dataset: smallRows, sendRequest: newHistorySender(hotKey, hotKeyInterval)},
	"receipts":              {clientCount: 70, requestInterval: 10 * time.Millisecond, dataset: smallRows, sendRequest: newReceiptSender(1)},
	"large-record-receipts": {clientCount: 32, dataset: largeValues, sendRequest: newReceiptSender(2)},
	"ledger-downloads":      {clientCount: 16, unit: "KiB", sendRequest: downloadLedgerPage},
	"stalled-watchers":      {clientCount: 5000, requestInterval: time.Second, stalls: true, sendRequest: newStalledSender("/v1/watch", math.MaxInt)},
}

var getFillerValue = sync.OnceValue(func() []byte { return newSeededWrite("", 0, 1e6).Value })

// newHistoryWorkload reads a small key, each of whose records also has otherValueCount values of 1 MB.
func newHistoryWorkload(name string, clientCount, recordCount, otherValueCount int) backgroundWorkload {
	key := backgroundKeyPrefix + name
	return backgroundWorkload{
		clientCount: clientCount, unit: unitItems, sendRequest: newHistorySender(key, 1),
		dataset: &backgroundDataset{recordCount, func(transactionIndex int) []client.Write {
			writes := []client.Write{newSeededWrite(key, transactionIndex, 16)}
			for index := range otherValueCount {
				writes = append(writes, client.Write{Key: fmt.Sprint(key, "/", index), Value: getFillerValue()})
			}
			return writes
		}},
	}
}
