package bench

import (
	"context"
	"errors"
	"time"
)

// InitialState is what the production profile loads, for a program that writes it into stores offline.
// An index numbers the keys in the order of their creation, and a position in byte order.
type InitialState struct {
	keys *keyspace
}

// NewInitialState depends on the KeyCount, Values and ValueBytes of options.
func NewInitialState(options Options) InitialState {
	options.DeletesEvents = true
	return InitialState{newKeyspace(options)}
}

// GetKeyCount includes the documents.
func (s InitialState) GetKeyCount() int {
	return s.keys.initialCount
}

// AppendEntry appends the key and the value that have index.
func (s InitialState) AppendEntry(key, value []byte, index int) (extendedKey, extendedValue []byte) {
	return s.keys.appendKey(key, keyIndex(index)), s.keys.appendValue(value, keyIndex(index), content{writer: datasetWriter})
}

// SortKeys returns a function that converts a position to an index. It takes 8 bytes of memory per event.
func (s InitialState) SortKeys() func(position int) int {
	events := s.keys.events
	getEvent := events.sortKeys(s.keys.countInitialKeys(events))
	return func(position int) int {
		if position < int(events.first) {
			return position
		}
		return int(getEvent(position - int(events.first)))
	}
}

// PrebuiltResult holds the figures of a run whose answers passed their checks. Its files are not checked yet.
type PrebuiltResult struct {
	*Result
	// Acknowledged is what SumLedgerTransactions must find in each replica's ledger, over all run IDs.
	Acknowledged TransactionSum `json:"acknowledged"`
}

// RunPrebuilt runs the handoffs and the gets of the production profile on a cluster that holds exactly the InitialState
// of options. The warm-up lasts until windowStart. The state is too large to scan, so the caller checks the stores offline.
func RunPrebuilt(ctx context.Context, options Options, target Target, windowStart time.Time) (_ *PrebuiltResult, err error) {
	options.DeletesEvents = true
	if err := options.Validate(); err != nil {
		return nil, err
	}
	load := newGenerator(options, target.Driver)
	defer load.closeConnections()
	if load.history.generateIdentity, err = findIdentityGenerator(ctx, target.MetricsSource); err != nil {
		return nil, err
	}
	if err := load.connectLoadTerminals(ctx); err != nil {
		return nil, err
	}
	if load.options.Warmup = time.Until(windowStart).Round(time.Millisecond); load.options.Warmup < 0 {
		return nil, errors.New("the terminals connected after the start of the window")
	}
	result, err := measureLoad(ctx, load, target)
	if err != nil {
		return nil, err
	}
	printProgress(target.Progress, "checking the answers")
	if err := load.resolveUnknownOutcomes(ctx); err != nil {
		return nil, err
	}
	if err := checkHistory(load.history); err != nil {
		return nil, err
	}
	result.TermCount, result.TermIncrease = load.countTerms()
	result.Checks = []string{"answers"}
	return &PrebuiltResult{result, sumAcknowledgedTransactions(load.history)}, nil
}
