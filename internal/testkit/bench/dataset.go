package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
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
	// datasetLoadingSuffix and the number of loaded containers end the marker during the load.
	datasetLoadingSuffix = " loaded="
	// datasetInUseSuffix and a run's event prefix end the marker while containers may hold that run's values.
	datasetInUseSuffix = " in-use="
	// datasetSegmentCount is the number of points from which a load can resume.
	datasetSegmentCount = 100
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
	idleValue = fmt.Appendf(nil, datasetMarkerFormat, g.options.KeyCount, g.options.ValueBytes)
	if g.options.Values != ValuesRandom {
		idleValue = fmt.Appendf(idleValue, " values=%s", g.options.Values)
	}
	return []byte(g.options.KeyPrefix + datasetMarkerName), idleValue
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

// openDataset completes the load or undoes an interrupted run, and marks the dataset as in use.
func (g *generator) openDataset(ctx context.Context, progress io.Writer) error {
	if err := g.connectDatasetClients(); err != nil {
		return err
	}
	state, err := g.readDatasetMarker(ctx)
	if err != nil {
		return err
	}
	if state.loadedCount < g.options.KeyCount {
		err = g.resumeDatasetLoad(ctx, state.loadedCount, progress)
	} else if state.eventPrefix != "" {
		printProgress(progress, "restoring the containers that an interrupted run wrote")
		err = g.undoInterruptedRun(ctx, state.eventPrefix)
	}
	if err != nil {
		return err
	}
	return g.writeDatasetMarker(ctx, datasetInUseSuffix+g.history.keys.events.prefix)
}

// putInitialValues writes the keys that getKey returns for the positions below keyCount.
func (g *generator) putInitialValues(ctx context.Context, class *keyClass, keyCount int, getKey func(position int) keyIndex) error {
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
	return nil
}

// loadDataset writes the initial keys in byte order, without a marker.
func (g *generator) loadDataset(ctx context.Context, progress io.Writer) error {
	keys, startTime := g.history.keys, time.Now()
	printProgress(progress, "loading %d keys under %s", keys.initialCount, cmp.Or(keys.prefix, "the empty prefix"))
	for _, class := range keys.classes {
		keyCount := keys.countInitialKeys(class)
		if err := g.putInitialValues(ctx, class, keyCount, class.sortKeys(keyCount)); err != nil {
			return err
		}
	}
	printProgress(progress, "loaded in %s", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// resumeDatasetLoad writes the containers from loadedCount on, and keeps its progress in the marker.
func (g *generator) resumeDatasetLoad(ctx context.Context, loadedCount int, progress io.Writer) error {
	class, startTime := g.history.keys.containers, time.Now()
	printProgress(progress, "loading %d keys under %s", class.count-loadedCount, g.options.KeyPrefix)
	segmentKeyCount := max(class.count/datasetSegmentCount, datasetClientCount*datasetBatchKeyCount)
	for first := loadedCount; first < class.count; first += segmentKeyCount {
		if err := g.writeDatasetMarker(ctx, datasetLoadingSuffix+strconv.Itoa(first)); err != nil {
			return err
		}
		getKey := func(position int) keyIndex { return class.first + keyIndex(first+position) }
		if err := g.putInitialValues(ctx, class, min(segmentKeyCount, class.count-first), getKey); err != nil {
			return err
		}
	}
	printProgress(progress, "loaded in %s", time.Since(startTime).Round(time.Millisecond))
	return nil
}

// undoInterruptedRun writes back the containers that the events under eventPrefix name. Each handoff added one.
func (g *generator) undoInterruptedRun(ctx context.Context, eventPrefix string) error {
	class := g.history.keys.containers
	var keys []keyIndex
	var startAfter []byte
	for hasMore := true; hasMore; {
		pageContext, cancel := context.WithTimeout(ctx, recoveryTimeout)
		page, err := g.datasetClients[0].connection.Scan(pageContext, []byte(eventPrefix), startAfter, statePageLimit)
		cancel()
		if err != nil {
			return fmt.Errorf("scan the prefix %q: %w", eventPrefix, err)
		}
		for _, item := range page.Items {
			id, _, _ := bytes.Cut(bytes.TrimPrefix(item.Key, []byte(eventPrefix)), []byte("/"))
			key, isValid := class.parseID(id)
			if !isValid {
				return fmt.Errorf("event %.100q names no container of the dataset", item.Key)
			}
			keys, startAfter = append(keys, key), append(startAfter[:0], item.Key...)
		}
		hasMore = page.HasMore
	}
	return g.putInitialValues(ctx, class, len(keys), func(position int) keyIndex { return keys[position] })
}

// datasetState is what the marker says. The zero value stands for an absent dataset.
type datasetState struct {
	loadedCount int
	// eventPrefix is that of the run that has not restored its containers, if any.
	eventPrefix string
}

func (g *generator) readDatasetMarker(ctx context.Context) (datasetState, error) {
	ctx, cancel := context.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	connection := g.datasetClients[0].connection
	key, idleValue := g.getDatasetMarker()
	page, err := connection.Get(ctx, key, ledger.TransactionID{})
	if err != nil {
		return datasetState{}, fmt.Errorf("reach the cluster: %w", err)
	}
	if len(page.Items) == 0 {
		return datasetState{}, checkPrefixUnused(ctx, connection, g.options.KeyPrefix)
	}
	if suffix, found := strings.CutPrefix(string(page.Items[0].Value), string(idleValue)); found {
		if eventPrefix, isInUse := strings.CutPrefix(suffix, datasetInUseSuffix); isInUse || suffix == "" {
			return datasetState{loadedCount: g.options.KeyCount, eventPrefix: eventPrefix}, nil
		}
		text, isLoading := strings.CutPrefix(suffix, datasetLoadingSuffix)
		if loadedCount, err := strconv.ParseUint(text, 10, 31); isLoading && err == nil {
			return datasetState{loadedCount: int(loadedCount)}, nil
		}
		if suffix == " in-use" {
			return datasetState{}, nil // Release 0.1.0 records neither the progress nor the run.
		}
	}
	return datasetState{}, fmt.Errorf("key %s describes the dataset as %.100q, expected %q", key, page.Items[0].Value, idleValue)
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
