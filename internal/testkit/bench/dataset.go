package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/ledger"
)

// A dataset is a set of containers that outlives a run. Between runs, each holds
// a value that depends only on its key, so a run's memory follows the keys that
// it writes and not the size of the dataset.

const (
	// datasetWriter is the writer of every container between runs. No request has the number 0.
	datasetWriter writerID = 1<<sessionBits - 1

	datasetClientCount = 32
	// datasetBatchKeyCount conditions and as many writes are the largest transaction.
	datasetBatchKeyCount = 500
	datasetMarkerName    = "dataset"
	datasetMarkerFormat  = "format=1 keys=%d value-size=%d"
	// datasetInUseSuffix ends the marker while containers may hold other values.
	datasetInUseSuffix = " in-use"
)

// datasetClient writes outside the history.
type datasetClient struct {
	connection Connection
	next       request
}

func (h *history) getDatasetClientPrefix() string {
	return h.clientIDPrefix + "-dataset-"
}

// commitRequest executes the request that build fills, and reports whether its conditions held.
func (c *datasetClient) commitRequest(ctx context.Context, build func(next *request)) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	requestNumber := c.next.RequestNumber + 1
	c.next.resetContent(datasetWriter)
	c.next.RequestNumber = requestNumber
	build(&c.next)
	outcome, err := c.connection.Execute(ctx, &c.next.Transaction)
	return !outcome.ID.IsZero(), err
}

// runDatasetBatches calls write, in parallel, for consecutive ranges of the numbers below keyCount.
func (g *generator) runDatasetBatches(ctx context.Context, keyCount, valueBytes int, write func(ctx context.Context, client *datasetClient, first, end int) error) error {
	batchKeyCount := max(1, min(datasetBatchKeyCount, preloadBatchBytes/valueBytes))
	var claimedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for _, client := range g.datasetClients {
		group.Go(func() error {
			for {
				first := int(claimedCount.Add(int64(batchKeyCount))) - batchKeyCount
				if first >= keyCount {
					return nil
				}
				if err := write(ctx, client, first, min(first+batchKeyCount, keyCount)); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (g *generator) getDatasetMarker() (key, idleValue []byte) {
	return []byte(g.options.KeyPrefix + datasetMarkerName), fmt.Appendf(nil, datasetMarkerFormat, g.options.KeyCount, g.options.ValueBytes)
}

func (g *generator) writeDatasetMarker(ctx context.Context, suffix string) error {
	key, value := g.getDatasetMarker()
	_, err := g.datasetClients[0].commitRequest(ctx, func(next *request) {
		next.Writes = append(next.Writes, Write{Key: key, Value: append(value, suffix...)})
	})
	if err != nil {
		return fmt.Errorf("write key %s: %w", key, err)
	}
	return nil
}

func (g *generator) connectDatasetClients() error {
	for index := range datasetClientCount {
		connection, err := g.driver.NewConnection(index)
		if err != nil {
			return fmt.Errorf("create dataset connection %d: %w", index, err)
		}
		clientID := fmt.Sprint(g.history.getDatasetClientPrefix(), index)
		g.datasetClients = append(g.datasetClients, &datasetClient{connection: connection, next: request{Transaction: Transaction{ClientID: clientID}, keys: g.history.keys}})
	}
	return nil
}

// openDataset marks the dataset as in use. It loads one that is absent, or that a run left in use.
func (g *generator) openDataset(ctx context.Context, progress io.Writer) error {
	if err := g.connectDatasetClients(); err != nil {
		return err
	}
	isLoaded, err := g.checkDatasetMarker(ctx)
	if err == nil {
		err = g.writeDatasetMarker(ctx, datasetInUseSuffix)
	}
	if err != nil || isLoaded {
		return err
	}
	return g.loadDataset(ctx, progress)
}

// loadDataset writes the initial keys in byte order.
func (g *generator) loadDataset(ctx context.Context, progress io.Writer) error {
	keys, startTime := g.history.keys, time.Now()
	printProgress(progress, "loading %d keys under %s", keys.initialCount, cmp.Or(keys.prefix, "the empty prefix"))
	for _, class := range keys.classes {
		keyCount := keys.countInitialKeys(class)
		getKey := class.sortKeys(keyCount)
		err := g.runDatasetBatches(ctx, keyCount, class.valueBytes, func(ctx context.Context, client *datasetClient, first, end int) error {
			_, err := client.commitRequest(ctx, func(next *request) {
				for position := first; position < end; position++ {
					next.addWrite(getKey(position), 0)
				}
			})
			return err
		})
		if err != nil {
			return fmt.Errorf("load the dataset: %w", err)
		}
	}
	printProgress(progress, "loaded in %s", time.Since(startTime).Round(time.Millisecond))
	return nil
}

func (g *generator) checkDatasetMarker(ctx context.Context) (isLoaded bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	connection := g.datasetClients[0].connection
	key, idleValue := g.getDatasetMarker()
	page, err := connection.Get(ctx, key, ledger.TransactionID{})
	if err != nil {
		return false, fmt.Errorf("reach the cluster: %w", err)
	}
	if len(page.Items) == 0 {
		return false, checkPrefixUnused(ctx, connection, g.options.KeyPrefix)
	}
	value, isInUse := bytes.CutSuffix(page.Items[0].Value, []byte(datasetInUseSuffix))
	if !bytes.Equal(value, idleValue) {
		return false, fmt.Errorf("key %s describes the dataset as %.100q, expected %q", key, value, idleValue)
	}
	return !isInUse, nil
}

// restoreDataset writes back each container that a transaction named, on
// condition that it holds its last acknowledged value. That checks the final state.
func (g *generator) restoreDataset(ctx context.Context, expected *model) error {
	var keys []keyIndex
	for _, source := range g.history.sessions {
		for _, change := range source.mutations {
			keys = append(keys, change.key)
		}
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	err := g.runDatasetBatches(ctx, len(keys), g.options.ValueBytes, func(ctx context.Context, client *datasetClient, first, end int) error {
		isCommitted, err := client.commitRequest(ctx, func(next *request) {
			for _, key := range keys[first:end] {
				next.addConditionalWrite(key, content{writer: expected.getRevisionAt(key, lastVersion).writer}, 0)
			}
		})
		if err == nil && !isCommitted {
			return newCheckError("a key from %s to %s does not hold its last acknowledged value", g.history.keys.formatKey(keys[first]), g.history.keys.formatKey(keys[end-1]))
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("restore the dataset: %w", err)
	}
	return g.writeDatasetMarker(ctx, "")
}

// splitDatasetEvents divides the run's event keys into ranges. They have a prefix of their own.
func splitDatasetEvents(keys *keyspace) []stateRange {
	ranges := []stateRange{{startAfter: []byte(keys.events.prefix)}}
	step := max(keys.keyCount/stateReaderCount, statePageLimit)
	for container := step; container < keys.keyCount; container += step {
		boundary := keys.appendEventKey(nil, keyIndex(container), 0)
		ranges[len(ranges)-1].last = boundary
		ranges = append(ranges, stateRange{startAfter: boundary})
	}
	ranges[len(ranges)-1].last = []byte(keys.events.prefix + "\xff")
	return ranges
}
