package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// workload decides what each arrival does. All terminals share one.
type workload interface {
	// planOperation performs the operation's reads through t and adds its
	// writes, if any, to next.
	planOperation(ctx context.Context, t *terminal, next *request) error
	// noteOutcome is called once for each request that has writes.
	noteOutcome(finished *request, isCommitted bool)
}

// statelessWorkload is a workload that does not depend on outcomes.
type statelessWorkload func(ctx context.Context, t *terminal, next *request) error

func (plan statelessWorkload) planOperation(ctx context.Context, t *terminal, next *request) error {
	return plan(ctx, t, next)
}

func (statelessWorkload) noteOutcome(*request, bool) {}

// newWorkload is called after the preload, which is then the whole of recorded.
func newWorkload(options Options, recorded *history, chooseContainer keyChooser) workload {
	switch options.Workload {
	case WorkloadMixed:
		return newMixedWorkload(recorded.keys, chooseContainer)
	case WorkloadGet:
		return newGetWorkload(chooseContainer)
	case WorkloadCounter:
		return newCounterWorkload(recorded.keys)
	case WorkloadHotKey:
		return newPutWorkload(chooseContainer)
	default:
		handoffs := newHandoffWorkload(recorded, chooseContainer)
		handoffs.keepsEvents, handoffs.partition = options.EventRetention > 0, options.Partition
		return handoffs
	}
}

func newGetWorkload(chooseKey keyChooser) statelessWorkload {
	return func(ctx context.Context, t *terminal, next *request) error {
		_, err := t.getKey(ctx, chooseKey(t.random), readLinearizable, next.scheduledTime)
		return err
	}
}

func newPutWorkload(chooseKey keyChooser) statelessWorkload {
	return func(_ context.Context, t *terminal, next *request) error {
		next.addWrite(chooseKey(t.random), 0)
		next.expectation = expectCommit
		return nil
	}
}

const (
	preloadBatchKeyCount = 100
	preloadBatchBytes    = 512 << 10
)

// newPreloadWorkload puts every key but the events once, in batches, and then
// returns errWorkloadDone.
func newPreloadWorkload(keys *keyspace) statelessWorkload {
	batchKeyCount := uint64(max(1, min(preloadBatchKeyCount, preloadBatchBytes/keys.getMaxValueBytes())))
	keyCount := uint64(keys.initialCount)
	var claimedCount atomic.Uint64
	return func(_ context.Context, _ *terminal, next *request) error {
		first := claimedCount.Add(batchKeyCount) - batchKeyCount
		if first >= keyCount {
			return errWorkloadDone
		}
		for key := first; key < min(first+batchKeyCount, keyCount); key++ {
			next.addWrite(keyIndex(key), 0)
		}
		next.expectation = expectCommit
		return nil
	}
}

const (
	staleHandoffFraction = 0.01
	containerShardCount  = 256
	// unusedWriter wrote nothing: no request has the number 0.
	unusedWriter writerID = 1
)

type containerState struct {
	isInFlight bool
	// staleWriter is the container's previous writer, or unusedWriter.
	currentWriter, staleWriter writerID
}

// containerShard holds the containers that the run has used.
type containerShard struct {
	mutex  sync.Mutex
	states map[keyIndex]containerState
}

// handoffWorkload has at most one handoff in flight per container, so it
// knows the outcome that each must have.
type handoffWorkload struct {
	keys            *keyspace
	chooseContainer keyChooser
	shards          [containerShardCount]containerShard
	// replacedEventCount is the number of events that handoffs have deleted or will delete.
	replacedEventCount atomic.Uint32
	// keepsEvents leaves those deletes to a retention policy.
	keepsEvents bool
	partition   Partition
}

func newHandoffWorkload(recorded *history, chooseContainer keyChooser) *handoffWorkload {
	handoffs := &handoffWorkload{keys: recorded.keys, chooseContainer: chooseContainer}
	for index := range handoffs.shards {
		handoffs.shards[index].states = map[keyIndex]containerState{}
	}
	for preloaded := range iterateCommitted(recorded.sessions) {
		for _, change := range preloaded.mutations {
			handoffs.updateContainer(change.key, func(containerState) containerState {
				return containerState{currentWriter: preloaded.writer, staleWriter: unusedWriter}
			})
		}
	}
	return handoffs
}

// updateContainer returns the state before the update.
func (w *handoffWorkload) updateContainer(key keyIndex, update func(containerState) containerState) containerState {
	shard := &w.shards[key%containerShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	previous, found := shard.states[key]
	if !found {
		previous = containerState{currentWriter: w.keys.initialWriter, staleWriter: unusedWriter}
	}
	shard.states[key] = update(previous)
	return previous
}

func (w *handoffWorkload) claimContainer(random *rand.Rand) (keyIndex, containerState) {
	for {
		key := w.chooseContainer(random)
		previous := w.updateContainer(key, func(state containerState) containerState {
			state.isInFlight = true
			return state
		})
		if !previous.isInFlight {
			return key, previous
		}
	}
}

func (w *handoffWorkload) planOperation(_ context.Context, t *terminal, next *request) error {
	key, state := w.claimContainer(t.random)
	expected := content{writer: state.currentWriter}
	next.expectation = expectCommit
	if t.random.Float64() < staleHandoffFraction {
		expected.writer, next.expectation = state.staleWriter, expectRefusal
	}
	next.addConditionalWrite(key, expected, 0)
	switch {
	case w.keys.events.isScattered:
		w.replaceOldestEvent(next)
	case t.session.addsEvents:
		next.addUniqueEvent()
	default:
		next.addWrite(w.keys.events.drawKey(t.random), 0)
	}
	return nil
}

// replaceOldestEvent adds an event under a key that was never used, and deletes the oldest.
func (w *handoffWorkload) replaceOldestEvent(next *request) {
	offset := w.replacedEventCount.Load()
	if next.expectation == expectCommit {
		offset = w.replacedEventCount.Add(1) - 1
	}
	classOffset := w.partition.getClassOffset(int(offset))
	next.addWrite(keyIndex(w.keys.initialCount)+classOffset, 0)
	if !w.keepsEvents {
		next.addWrite(w.keys.events.first+classOffset, deletedAmount)
	}
}

func (w *handoffWorkload) noteOutcome(finished *request, isCommitted bool) {
	w.updateContainer(finished.mutations[0].key, func(state containerState) containerState {
		if isCommitted {
			state.currentWriter, state.staleWriter = finished.writer, state.currentWriter
		}
		state.isInFlight = false
		return state
	})
}
