package simulation

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxAttemptCount = 4
	maxPollCount    = 6
	maxRetryDelay   = 60 * time.Millisecond
)

// workloadConfig describes the clients of a random run.
type workloadConfig struct {
	ClientCount  int
	KeyCount     int
	MeanInterval time.Duration
	// MaxPaddingBytes bounds what a value holds besides its unique prefix.
	MaxPaddingBytes int
	// BulkCount groups of hundreds of requests fill batches and expire outcomes.
	BulkCount int
	// DatesClientIDs applies to every second client.
	DatesClientIDs bool
	// PlacesHolds makes most requests those of drawHoldRequest.
	PlacesHolds bool
	// ExpiresKeys makes most requests those of drawExpiringRequest.
	ExpiresKeys bool
}

// workload starts operations in an open loop. Every value is unique, so any leak names its request.
type workload struct {
	workloadConfig
	cluster *Cluster
	stopped bool

	// lastNumbers holds each client's last request number.
	lastNumbers []uint64
	valueCount  int
	// submittedValues holds each key's last submitted value. A condition on it
	// usually depends on a write that has not committed.
	submittedValues map[string]string
	identified      []transaction.Request
	// seenIDs holds the disclosed and read IDs, of which some become invalid.
	seenIDs []ledger.TransactionID
}

func startWorkload(cluster *Cluster, config workloadConfig) *workload {
	w := &workload{
		workloadConfig:  config,
		cluster:         cluster,
		lastNumbers:     make([]uint64, config.ClientCount),
		submittedValues: map[string]string{},
		seenIDs:         []ledger.TransactionID{ledger.GenesisID},
	}
	w.scheduleArrival()
	return w
}

// scheduleAction runs action within maxDelay, unless the workload has stopped by then.
func (w *workload) scheduleAction(maxDelay time.Duration, action func()) {
	w.cluster.timeline.scheduleStep(w.cluster.drawDuration(maxDelay), func() {
		if !w.stopped {
			action()
		}
	})
}

func (w *workload) scheduleArrival() {
	w.scheduleAction(2*w.MeanInterval, func() {
		w.startOperation()
		w.scheduleArrival()
	})
}

// startBurst starts several operations within duration.
func (w *workload) startBurst(duration time.Duration) {
	const maxOperationCount = 12
	for range 1 + w.cluster.random.IntN(maxOperationCount) {
		w.scheduleAction(duration, w.startOperation)
	}
	if w.BulkCount > 0 && w.cluster.GetLeader() != nil && w.cluster.random.IntN(2) == 0 {
		w.BulkCount--
		w.submitGroup(w.drawGroup(0, transaction.MaxGroupRequests/2+w.cluster.random.IntN(transaction.MaxGroupRequests/4)), false, 1)
	}
}

func (w *workload) startOperation() {
	random := w.cluster.random
	client := random.IntN(w.ClientCount)
	switch draw := random.IntN(100); {
	case draw < 35:
		w.submitGroup(w.drawGroup(client, 1), false, 1)
	case draw < 45:
		w.submitGroup(w.drawGroup(client, 1), true, 1)
	case draw < 57:
		w.submitGroup(w.drawGroup(client, 2+random.IntN(6)), false, 1)
	case draw < 65:
		group := make([]transaction.Request, 1+random.IntN(3))
		for index := range group {
			group[index] = w.drawRequest("", 0)
		}
		w.submitGroup(group, false, maxAttemptCount)
	case draw < 73 && len(w.identified) > 0:
		// A copy of an earlier request, or other content under its request ID.
		request := drawBiasedElement(w.cluster, w.identified)
		if random.IntN(3) == 0 {
			request = w.drawRequest(string(request.ClientID), request.Number)
		}
		w.submitGroup([]transaction.Request{request}, random.IntN(4) == 0, maxAttemptCount)
	case draw < 78:
		w.pollStatus(drawBiasedElement(w.cluster, w.seenIDs), maxPollCount)
	default:
		w.startRead()
	}
}

// drawBiasedElement usually returns one of the last elements.
func drawBiasedElement[Element any](c *Cluster, elements []Element) Element {
	const recentCount = 6
	if c.random.IntN(4) != 0 {
		elements = elements[max(0, len(elements)-recentCount):]
	}
	return drawElement(c.random, elements...)
}

// drawNode prefers a node that believes it leads, as a deposed leader is the likeliest to answer wrongly.
func (w *workload) drawNode() *Node {
	c := w.cluster
	if leaders := c.selectNodes((*Node).IsLeader); len(leaders) > 0 && c.random.IntN(3) == 0 {
		return drawElement(c.random, leaders...)
	}
	return drawElement(c.random, c.Nodes...)
}

func (w *workload) drawKey() string {
	return fmt.Sprintf("k/%02d", min(w.cluster.random.IntN(w.KeyCount), w.cluster.random.IntN(w.KeyCount)))
}

func (w *workload) drawTimeout() time.Duration {
	return drawElement(w.cluster.random, 5*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond)
}

func (w *workload) drawGroup(client, requestCount int) []transaction.Request {
	group := make([]transaction.Request, requestCount)
	for index := range group {
		w.lastNumbers[client] += drawElement[uint64](w.cluster.random, 1, 1, 1, 3)
		group[index] = w.drawRequest(w.formatClientID(client), w.lastNumbers[client])
	}
	w.identified = append(w.identified, group...)
	return group
}

func (w *workload) drawRequest(clientID string, number uint64) transaction.Request {
	random := w.cluster.random
	w.valueCount++
	value := fmt.Sprintf("v%d", w.valueCount) + strings.Repeat(".", random.IntN(w.MaxPaddingBytes+1))
	if w.PlacesHolds && w.cluster.supportsSessions() && random.IntN(4) != 0 {
		return w.drawHoldRequest(clientID, number, value)
	}
	if w.ExpiresKeys && random.IntN(8) != 0 {
		return w.drawExpiringRequest(clientID, number, value)
	}
	var keys []string
	for range drawElement(random, 1, 1, 2, 3) {
		if key := w.drawKey(); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	var parts []RequestPart
	for index, key := range keys {
		if random.IntN(3) != 0 {
			parts = append(parts, w.drawCondition(key))
		}
		// The first write is a put, which makes the request's record unique.
		switch draw := random.IntN(4); {
		case index == 0 || draw == 0:
			parts = append(parts, Put(key, value))
			w.submittedValues[key] = value
		case draw < 3:
			parts = append(parts, Delete(key))
		}
	}
	if random.IntN(4) == 0 {
		event := fmt.Sprintf("event/%d", w.valueCount)
		parts = append(parts, IfAbsent(event), Put(event, value))
	}
	if w.valueCount%4 == 0 && w.cluster.supportsAdditions() {
		parts = append(parts, w.drawCounterWrite())
	}
	return NewRequest(clientID, number, parts...)
}

func (w *workload) drawCondition(key string) RequestPart {
	committed := w.cluster.Checker.GetEntry([]byte(key))
	switch draw := w.cluster.random.IntN(10); {
	case draw < 3:
		return IfValue(key, w.submittedValues[key])
	case draw < 4:
		return IfID(key, drawBiasedElement(w.cluster, w.seenIDs))
	case draw < 6:
		return IfExists(key)
	case !committed.HasValue():
		return IfAbsent(key)
	case draw < 8:
		return IfID(key, committed.ID)
	default:
		return IfValue(key, string(committed.Value))
	}
}

// submitGroup submits group, and again on another node until it has final answers.
func (w *workload) submitGroup(group []transaction.Request, waitAccepted bool, attemptNumber int) {
	w.drawNode().SubmitWithOptions(SubmitOptions{WaitAccepted: waitAccepted, Timeout: w.drawTimeout(), OnDone: func(submission *Submission) {
		needsRetry := false
		for _, result := range submission.Results {
			switch result.Code {
			case transaction.Accepted:
				w.pollStatus(result.ID, 1)
				w.seenIDs, needsRetry = append(w.seenIDs, result.ID), w.cluster.random.IntN(2) == 0
			case transaction.Committed:
				w.seenIDs = append(w.seenIDs, result.ID)
			case transaction.ConditionFailed, transaction.RequestConflict, transaction.RequestExpired:
			default:
				needsRetry = true
			}
		}
		if needsRetry && attemptNumber < maxAttemptCount {
			w.scheduleAction(maxRetryDelay, func() { w.submitGroup(group, false, attemptNumber+1) })
		} else if w.cluster.random.IntN(8) == 0 {
			// A read that follows an answer at once is the likeliest to miss it.
			w.scheduleAction(0, w.startRead)
		}
	}}, group...)
}

func (w *workload) pollStatus(id ledger.TransactionID, pollNumber int) {
	status := w.drawNode().GetTransactionStatus(id)
	w.cluster.Coverage["status: "+string(status)]++
	if pollNumber < maxPollCount {
		w.scheduleAction(time.Millisecond<<(2*pollNumber), func() { w.pollStatus(id, pollNumber+1) })
	}
}

func (w *workload) startRead() {
	random := w.cluster.random
	options := ReadOptions{Timeout: w.drawTimeout(), OnDone: func(read *Read) {
		if read.Err == nil {
			w.seenIDs = append(w.seenIDs, read.Page.ReadAt)
		}
	}}
	if random.IntN(3) == 0 {
		options.MinID = drawBiasedElement(w.cluster, w.seenIDs)
	}
	if random.IntN(3) == 0 {
		options.Scan = transaction.ScanRange{
			Prefix:     []byte(drawElement(random, "", "k/", "event/1")),
			StartAfter: []byte(drawElement(random, "", w.drawKey())),
			Limit:      1 + random.IntN(2*w.KeyCount),
		}
	} else {
		options.Keys = slices.Compact([]string{w.drawKey(), w.drawKey()})
	}
	if w.ExpiresKeys && options.Keys != nil {
		options.Keys = []string{w.drawExpiringKey(4)}
	} else if w.ExpiresKeys {
		options.Scan = transaction.ScanRange{Prefix: []byte(expiringPrefix), Limit: 1 + random.IntN(2*expiringSlotCount)}
	}
	w.drawNode().ReadWithOptions(options)
}
