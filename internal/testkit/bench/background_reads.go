package bench

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/go-json-experiment/json"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/service"
	"hubbard.example/ledgerkv/ledger"
)

// expectedItems describes a page of the dataset: item i is the write of transaction firstIndex + i*step.
type expectedItems struct {
	firstIndex, step, count int
	// key is empty if each item is the first write of its transaction, and names its key.
	key string
}

// readItems checks a page, which may be short only if it has has_more, and returns its number of items.
func (c *backgroundClient) readItems(ctx context.Context, method, target string, expected expectedItems) (int, error) {
	answer, err := c.fetchAnswer(ctx, method, target)
	if err != nil {
		return 0, err
	}
	type pageKey struct {
		expected expectedItems
		hash     uint64
	}
	key := pageKey{expected, xxhash.Sum64(answer[:max(bytes.LastIndex(answer, []byte(`"read_at"`)), 0)])}
	itemCount, isVerified := c.verified.Load(key)
	if !isVerified {
		c.checkMutex.Lock()
		defer c.checkMutex.Unlock()
		itemCount, isVerified = c.verified.Load(key)
	}
	if !isVerified {
		if itemCount, err = c.checkItems(answer, expected); err != nil {
			return 0, err
		}
		c.verified.Store(key, itemCount)
	}
	c.unitCount.Add(int64(itemCount.(int)))
	return itemCount.(int), nil
}

func (n *backgroundJob) checkItems(answer []byte, expected expectedItems) (int, error) {
	var page struct {
		Items []struct {
			Key    string               `json:"key"`
			Text   string               `json:"value"`
			Binary []byte               `json:"value_base64"`
			ID     ledger.TransactionID `json:"transaction_id"`
		} `json:"items"`
		HasMore bool `json:"has_more"`
	}
	if err := json.Unmarshal(answer, &page); err != nil {
		return 0, newCheckError("parse the page: %v", err)
	}
	if count := len(page.Items); count == 0 || count > expected.count || count < expected.count && !page.HasMore {
		return 0, newCheckError("the page has %d items and has_more=%t, expected %d items", count, page.HasMore, expected.count)
	}
	for itemIndex, item := range page.Items {
		index := expected.firstIndex + itemIndex*expected.step
		writes := n.dataset.buildWrites(index)
		write := writes[max(slices.IndexFunc(writes, func(write client.Write) bool { return write.Key == expected.key }), 0)]
		if expected.key == "" && item.Key != write.Key || item.ID != n.datasetIDs[index] || !bytes.Equal(append(item.Binary, item.Text...), write.Value) {
			return 0, newCheckError("item %d has key %.100q and ID %s, expected the value that %s gave to %q", itemIndex, item.Key, item.ID, n.datasetIDs[index], write.Key)
		}
	}
	return len(page.Items), nil
}

// newScanSender pages through every step-th transaction of the dataset, again and again.
func newScanSender(prefix string, step int) backgroundSender {
	return func(ctx context.Context, c *backgroundClient) error {
		target := fmt.Sprintf("/v1/kv?limit=%d&prefix=%s", service.MaxItemCount, prefix)
		keyCount := c.dataset.transactionCount / step
		if c.position > 0 {
			target += fmt.Sprintf("&start_after=%s%0*d", prefix, len(fmt.Sprint(keyCount-1)), c.position-1)
		}
		itemCount, err := c.readItems(ctx, http.MethodGet, target, expectedItems{firstIndex: c.position * step, step: step, count: keyCount - c.position})
		c.position = (c.position + itemCount) % keyCount
		return err
	}
}

// sendMultiGet reads rows that are spread over the whole dataset.
func sendMultiGet(ctx context.Context, c *backgroundClient) (err error) {
	const step = rowCount / service.MaxItemCount
	expected := expectedItems{firstIndex: c.index % step, step: step, count: service.MaxItemCount}
	if c.requestBody == nil {
		keys := make([]string, expected.count)
		for index := range keys {
			keys[index] = getRowKey(expected.firstIndex + index*step)
		}
		if c.requestBody, err = json.Marshal(map[string][]string{"keys": keys}); err != nil {
			return err
		}
	}
	_, err = c.readItems(ctx, http.MethodPost, "/v1/reads", expected)
	return err
}

// newHistorySender reads the whole history of key, which every step-th transaction of the dataset writes.
func newHistorySender(key string, step int) backgroundSender {
	return func(ctx context.Context, c *backgroundClient) error {
		count := c.dataset.transactionCount / step
		_, err := c.readItems(ctx, http.MethodGet, fmt.Sprintf("/v1/history/%s?limit=%d", key, count), expectedItems{(count - 1) * step, -step, count, key})
		return err
	}
}

// newReceiptSender verifies the receipt of the last of step random, adjacent transactions of the dataset.
func newReceiptSender(step int) backgroundSender {
	return func(ctx context.Context, c *backgroundClient) error {
		id := c.datasetIDs[c.random.IntN(len(c.datasetIDs)/step)*step+step-1]
		answer, err := c.fetchAnswer(ctx, http.MethodGet, fmt.Sprintf("/v1/transactions/%s/receipt", id))
		if err != nil {
			return err
		}
		if err := c.verifyReceipt(answer, id); err != nil {
			return newCheckError("the receipt of %s is invalid: %v", id, err)
		}
		return nil
	}
}

// verifyReceipt checks the signatures of each checkpoint once.
func (n *backgroundJob) verifyReceipt(answer []byte, id ledger.TransactionID) (err error) {
	var receipt ledger.Receipt
	if err := json.Unmarshal(answer, &receipt); err != nil {
		return err
	}
	checkpoint, isVerified := n.verified.Load(receipt.Note)
	if !isVerified {
		if checkpoint, err = receipt.Open(n.genesis); err != nil {
			return err
		}
		n.verified.Store(receipt.Note, checkpoint)
	}
	if receipt.TransactionID != id {
		return fmt.Errorf("transaction_id is %s", receipt.TransactionID)
	}
	_, err = receipt.CheckInclusion(checkpoint.(ledger.Checkpoint))
	return err
}

// downloadLedgerPage continues a download of the versions that were committed at its start, as a backup does.
func downloadLedgerPage(ctx context.Context, c *backgroundClient) error {
	if c.position >= c.endPosition {
		var status cluster.Status
		answer, err := c.fetchAnswer(ctx, http.MethodGet, "/v1/status")
		if err != nil {
			return err
		}
		if err := json.Unmarshal(answer, &status); err != nil {
			return newCheckError("parse the status: %v", err)
		}
		c.position, c.endPosition = 0, int(status.Committed.Version)
	}
	frames, err := c.fetchAnswer(ctx, http.MethodGet, fmt.Sprint("/v1/backup/records?from=", c.position+1))
	if err != nil {
		return err
	}
	c.unitCount.Add(int64(len(frames) >> 10))
	for isFirst := true; isFirst || len(frames) > 0; isFirst = false {
		var frame []byte
		var id ledger.TransactionID
		if frame, frames, err = ledger.CutFrame(frames); err == nil {
			id, _, err = ledger.DecodeRecordPrefix(frame[ledger.FrameHeaderBytes:])
		}
		if c.position++; err != nil || int(id.Version) != c.position {
			return newCheckError("the download has record %s and error %v, expected version %d", id, err, c.position)
		}
	}
	return nil
}

// newStalledSender requests target from one of the first nodeCount nodes, and never reads the response.
func newStalledSender(target string, nodeCount int) backgroundSender {
	return func(ctx context.Context, c *backgroundClient) error {
		c.endpoint = c.cluster.Endpoints[c.index%min(nodeCount, len(c.cluster.Endpoints))]
		body, err := c.startRequest(ctx, http.MethodGet, target)
		if err != nil {
			return err
		}
		defer body.Close()
		<-ctx.Done()
		return ctx.Err()
	}
}
