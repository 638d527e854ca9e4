package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// The clients share activeGroupCount groups, and move to new ones after
	// operationsPerGeneration operations. This bounds each Porcupine partition.
	activeGroupCount        = 3
	operationsPerGeneration = 6000

	maxThinkTime = 10 * time.Millisecond
	// Short timeouts keep new requests arriving at a paused or isolated node.
	minCallTimeout = 30 * time.Millisecond
	maxCallTimeout = 500 * time.Millisecond
)

// anyNode lets the Go client choose the nodes, with its own retries and hedging.
const anyNode ledger.NodeID = 0

// worker is one sequential client of the contended keys.
type worker struct {
	index   int
	history *history
	random  *rand.Rand
	// pinnedNodeID is the only node that this worker uses, whatever its state, or anyNode.
	pinnedNodeID ledger.NodeID
	endpoints    []string
	// clients is indexed by node ID, anyNode included.
	clients    []*client.Client
	httpClient *http.Client
	// sessionID is the highest committed ID that this worker has seen.
	sessionID ledger.TransactionID
	// knownStates supplies conditions that are likely, but not certain, to hold.
	knownStates map[int]groupState
	acceptedIDs []ledger.TransactionID
}

func newWorker(index int, pinnedNodeID ledger.NodeID, cluster client.Options, recorded *history, seed uint64) (*worker, error) {
	endpoints := cluster.Endpoints
	w := &worker{
		index: index, history: recorded, random: rand.New(rand.NewPCG(seed, uint64(index)+1)),
		pinnedNodeID: pinnedNodeID, endpoints: endpoints,
		httpClient: localcluster.NewHTTPClient(cluster, true), knownStates: map[int]groupState{},
	}
	for nodeID := range len(endpoints) + 1 {
		options := cluster
		if nodeID != int(anyNode) {
			options.Endpoints, options.DisableDiscovery = endpoints[nodeID-1:nodeID], true
		}
		created, err := client.New(options)
		if err != nil {
			return nil, fmt.Errorf("create client %d: %w", index, err)
		}
		w.clients = append(w.clients, created)
	}
	return w, nil
}

func (w *worker) closeConnections() {
	for _, connected := range w.clients {
		connected.Close()
	}
	w.httpClient.CloseIdleConnections()
}

// runOperations sends random operations until ctx ends.
func (w *worker) runOperations(ctx context.Context) {
	actions := []weighted[func(context.Context, int)]{
		{25, w.sendWrite}, {8, w.sendAcceptedWrite}, {6, w.sendAnonymousWrite}, {1, w.sendMalformedWrite},
		{3, w.sendStream}, {55, w.sendRandomRead}, {2, w.repeatStatusRequest},
	}
	for timing.SleepContext(ctx, drawDuration(w.random, 0, maxThinkTime)) {
		group := w.history.getOperationCount()/operationsPerGeneration*activeGroupCount + w.random.IntN(activeGroupCount)
		drawWeighted(w.random, actions)(ctx, group)
	}
}

// chooseNode may return anyNode.
func (w *worker) chooseNode() ledger.NodeID {
	if w.pinnedNodeID == anyNode && w.random.IntN(3) == 0 {
		return anyNode
	}
	return w.chooseSingleNode()
}

func (w *worker) chooseSingleNode() ledger.NodeID {
	if w.pinnedNodeID != anyNode {
		return w.pinnedNodeID
	}
	return ledger.NodeID(1 + w.random.IntN(len(w.endpoints)))
}

func (w *worker) newCallContext(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, drawDuration(w.random, minCallTimeout, maxCallTimeout))
}

// drawKeys returns from 1 to maxCount distinct key indexes.
func (w *worker) drawKeys(maxCount int) []int {
	return w.random.Perm(keysPerGroup)[:1+w.random.IntN(maxCount)]
}

// finishOperation sets the return time, and lets later operations build on a successful one.
func (w *worker) finishOperation(finished *operation) {
	finished.ReturnTime = w.history.getElapsed()
	if finished.Outcome != outcomeSuccess {
		return
	}
	if finished.ID.Version > w.sessionID.Version {
		w.sessionID = finished.ID
	}
	state := applyWrites(w.knownStates[finished.Group], finished, finished.ID)
	for _, keyIndex := range finished.ReadKeys {
		state[keyIndex] = finished.Entries[keyIndex]
	}
	w.knownStates[finished.Group] = state
}

// unexpectedCodes cannot result from these clients' requests under any fault.
var unexpectedCodes = []client.Code{
	client.ErrInvalidRequest, client.ErrTooLarge, client.ErrRequestConflict, client.ErrRequestExpired,
	client.ErrInternal, client.ErrTransactionInvalid, client.ErrInvalidResponse,
}

func (o *operation) recordError(err error) {
	if slices.ContainsFunc(unexpectedCodes, func(code client.Code) bool { return errors.Is(err, code) }) {
		o.UnexpectedError = err.Error()
	}
}

func (w *worker) sendRandomRead(ctx context.Context, group int) {
	read := &operation{Kind: kindGet, Group: group, NodeID: w.chooseNode(), ReadKeys: w.drawKeys(1), IsSession: w.random.IntN(3) == 0}
	switch w.random.IntN(3) {
	case 0:
		read.Kind, read.ReadKeys = kindMultiGet, w.drawKeys(keysPerGroup)
	case 1:
		read.Kind, read.ReadKeys = kindScan, getAllKeys()
	}
	ctx, cancel := w.newCallContext(ctx)
	defer cancel()
	_ = w.sendRead(ctx, read) // A failed read is recorded as unknown.
}

func getAllKeys() (keyIndexes []int) {
	for keyIndex := range keysPerGroup {
		keyIndexes = append(keyIndexes, keyIndex)
	}
	return keyIndexes
}

func (w *worker) sendRead(ctx context.Context, read *operation) error {
	read.ClientIndex = w.index
	defer w.finishOperation(w.history.beginOperation(read))
	var keys []string
	for _, keyIndex := range read.ReadKeys {
		keys = append(keys, formatKey(read.Group, keyIndex))
	}
	page, err := w.fetchPage(ctx, read, keys)
	if err != nil {
		read.recordError(err)
		return err
	}
	read.answer = answer{Outcome: outcomeSuccess, ID: page.ReadAt}
	for _, item := range page.Items {
		index := slices.Index(keys, item.Key)
		if index < 0 || read.Entries[read.ReadKeys[index]] != (entry{}) {
			read.UnexpectedError = fmt.Sprintf("key %.64q is repeated or was not requested", item.Key)
			break
		}
		read.Entries[read.ReadKeys[index]] = entry{Writer: parseValue(item.Value), ID: item.TransactionID}
	}
	return nil
}

func (w *worker) fetchPage(ctx context.Context, read *operation, keys []string) (client.Page, error) {
	source, consistency := w.clients[read.NodeID], client.Linearizable
	if read.IsSession {
		source.AdvanceSessionToken(w.sessionID)
		consistency = client.Session
	}
	switch read.Kind {
	case kindScan:
		return source.Scan(ctx, client.ScanOptions{Prefix: formatGroupPrefix(read.Group)}, consistency)
	case kindMultiGet:
		return source.GetMany(ctx, keys, consistency)
	}
	item, err := source.Get(ctx, keys[0], consistency)
	if failure, found := errors.AsType[*client.Error](err); found && failure.Code == client.ErrNotFound {
		return client.Page{ReadAt: failure.ReadAt}, nil
	}
	return client.Page{Items: []client.Item{item}, ReadAt: item.ReadAt}, err
}

func (w *worker) requestStatus(ctx context.Context, nodeID ledger.NodeID, id ledger.TransactionID) (client.TransactionStatus, error) {
	callTime := w.history.getElapsed()
	status, err := w.clients[nodeID].GetTransactionStatus(ctx, id)
	if err == nil {
		w.history.recordStatus(statusObservation{ID: id, Status: status, NodeID: nodeID, CallTime: callTime, ReturnTime: w.history.getElapsed()})
	}
	return status, err
}

func (w *worker) repeatStatusRequest(ctx context.Context, _ int) {
	if len(w.acceptedIDs) > 0 {
		ctx, cancel := w.newCallContext(ctx)
		defer cancel()
		_, _ = w.requestStatus(ctx, w.chooseSingleNode(), w.acceptedIDs[w.random.IntN(len(w.acceptedIDs))])
	}
}

// runFinalOperations runs on the recovered cluster, where every request must
// succeed: a write, a local read of every group, and each provisional ID's status.
func (w *worker) runFinalOperations(ctx context.Context, groupCount int) error {
	nodeID := w.chooseSingleNode()
	finalID, err := w.commitWrite(ctx, nodeID)
	if err != nil {
		return err
	}
	for group := range groupCount {
		if err := w.sendRead(ctx, &operation{Kind: kindScan, Group: group, NodeID: nodeID, ReadKeys: getAllKeys(), IsSession: true}); err != nil {
			return fmt.Errorf("scan %s on node %d: %w", formatGroupPrefix(group), nodeID, err)
		}
	}
	for _, id := range w.acceptedIDs {
		if status, err := w.requestStatus(ctx, nodeID, id); err != nil {
			return fmt.Errorf("get the status of transaction %s on node %d: %w", id, nodeID, err)
		} else if !isFinalStatus(status) {
			return fmt.Errorf("transaction %s is still %.32q on node %d, which has committed the later %s", id, status, nodeID, finalID)
		}
	}
	return nil
}

// commitWrite records one unconditional write, which must succeed.
func (w *worker) commitWrite(ctx context.Context, nodeID ledger.NodeID) (ledger.TransactionID, error) {
	next := w.history.beginOperation(&operation{Kind: kindWrite, ClientIndex: w.index, NodeID: nodeID, Writes: []write{{}}})
	result, err := w.clients[nodeID].Commit(ctx, next.buildTransaction())
	next.answer = next.convertResult(result, err)
	if w.finishOperation(next); err != nil {
		return ledger.TransactionID{}, fmt.Errorf("write through node %d: %w", nodeID, err)
	}
	return next.ID, nil
}
