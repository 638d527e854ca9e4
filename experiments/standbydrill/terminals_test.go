//go:build process

package standbydrill

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

const (
	valueBytes = 128
	// One terminal in outboxInterval sends through an outbox, and one handoff in staleInterval has a condition that must fail.
	outboxInterval = 40
	staleInterval  = 100
)

// terminal hands off its own containers at Poisson arrivals. A handoff that is due while another waits is sent late, and never dropped.
type terminal struct {
	index  int
	client *client.Client
	// values holds the last known value of each container.
	values [][]byte

	mutex sync.Mutex
	// history has the answer to each handoff: its transaction, or zero for a refusal.
	history []ledger.TransactionID
	// dueTimes holds the scheduled time of each handoff without an answer.
	dueTimes     []time.Time
	hasSuccessor bool
	// resumedAt is the time of the first answer after hasSuccessor was set.
	resumedAt time.Time
}

type terminals struct {
	all         []*terminal
	answerCount atomic.Int64
	isStopped   atomic.Bool
	running     sync.WaitGroup
}

func drawValue() []byte {
	value := make([]byte, valueBytes)
	_, _ = cryptorand.Read(value) // It never returns an error.
	return value
}

// newTerminals preloads the containers. The clients have default options, apart from a timeout that outlasts a promotion.
func newTerminals(ctx context.Context, t *testing.T, options client.Options) *terminals {
	s := new(terminals)
	var preload errgroup.Group
	preload.SetLimit(16)
	for index := range *terminalCount {
		current := &terminal{index: index}
		options.Timeout = drillTimeout
		options.OnSuccession = func(client.Succession) { current.updateState(func() { current.hasSuccessor = true }) }
		var err error
		current.client, err = client.New(options)
		require.NoError(t, err)
		t.Cleanup(current.client.Close)
		s.all = append(s.all, current)
		preload.Go(func() error {
			var writes []client.Write
			for container := range *keyCount / *terminalCount {
				current.values = append(current.values, drawValue())
				writes = append(writes, client.Write{Key: current.getContainerKey(container), Value: current.values[container]})
			}
			for batch := range slices.Chunk(writes, 1000) {
				if _, err := current.client.Commit(ctx, client.Transaction{Writes: batch}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, preload.Wait())
	return s
}

func (s *terminals) startHandoffs(ctx context.Context, t *testing.T) {
	ctx, cancel := context.WithCancel(ctx)
	for _, current := range s.all {
		if current.index%outboxInterval == 0 {
			outbox, err := current.client.OpenOutbox(t.TempDir())
			require.NoError(t, err)
			s.running.Go(func() { assert.NoError(t, s.runOutbox(ctx, current, outbox), "terminal %d", current.index) })
		} else {
			s.running.Go(func() { assert.NoError(t, s.runCalls(ctx, current), "terminal %d", current.index) })
		}
	}
	t.Cleanup(func() { cancel(); s.stopHandoffs() })
}

// stopHandoffs returns once every handoff has its answer.
func (s *terminals) stopHandoffs() {
	s.isStopped.Store(true)
	s.running.Wait()
}

// scheduleHandoffs calls send with the transaction of each arrival, until the terminals stop.
func (s *terminals) scheduleHandoffs(current *terminal, send func(container int, transaction client.Transaction) error) error {
	meanInterval := float64(time.Second) * float64(*terminalCount) / *handoffRate
	for sequence, dueAt := 0, time.Now(); !s.isStopped.Load(); sequence++ {
		dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() * meanInterval))
		current.updateState(func() { current.dueTimes = append(current.dueTimes, dueAt) })
		time.Sleep(time.Until(dueAt))
		container := rand.N(len(current.values))
		if err := send(container, client.Transaction{Writes: []client.Write{
			{Key: current.getContainerKey(container), Value: drawValue()}, {Key: formatEventKey(current.index, sequence), Value: drawValue()},
		}}); err != nil {
			return err
		}
	}
	return nil
}

func (s *terminals) runCalls(ctx context.Context, current *terminal) error {
	return s.scheduleHandoffs(current, func(container int, transaction client.Transaction) error {
		written, expected, isStale := transaction.Writes[0], current.values[container], rand.N(staleInterval) == 0
		if isStale {
			expected = drawValue()
		}
		transaction.Conditions = []client.Condition{client.RequireValue(written.Key, expected)}
		result, err := current.client.Commit(ctx, transaction)
		switch {
		case err == nil && isStale:
			return fmt.Errorf("transaction %s committed with a stale condition", result.TransactionID)
		case err == nil:
			current.values[container] = written.Value
		case !errors.Is(err, client.ErrConditionFailed):
			return err
		case !isStale: // The container's last handoff was lost with the site.
			item, err := current.client.Get(ctx, written.Key)
			if err != nil {
				return err
			}
			current.values[container] = item.Value
		}
		s.recordAnswer(current, result.TransactionID)
		return nil
	})
}

// runOutbox sends its handoffs without a condition, so nothing but the request identity prevents a second execution.
func (s *terminals) runOutbox(ctx context.Context, current *terminal, outbox *client.Outbox) error {
	handleResult := func(result client.OutboxResult) error {
		if result.Failure != nil {
			return result.Failure
		}
		s.recordAnswer(current, result.TransactionID)
		return nil
	}
	runContext, cancel := context.WithCancel(ctx)
	runErrors := make(chan error, 1)
	go func() { runErrors <- outbox.Run(runContext, handleResult) }()
	err := s.scheduleHandoffs(current, func(_ int, transaction client.Transaction) error {
		if len(runErrors) > 0 {
			return errors.New("the outbox has stopped")
		}
		_, err := outbox.Append(client.OutboxEntry{Transaction: transaction})
		return err
	})
	cancel()
	if runErr := <-runErrors; !errors.Is(runErr, context.Canceled) {
		err = errors.Join(err, runErr)
	}
	return errors.Join(err, outbox.Flush(ctx, handleResult), outbox.Close())
}

func (c *terminal) getContainerKey(container int) string {
	return fmt.Sprintf("container/%06d%05d", container, c.index)
}

func (c *terminal) updateState(update func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
}

func (s *terminals) visitTerminals(visit func(*terminal)) {
	for _, current := range s.all {
		current.updateState(func() { visit(current) })
	}
}

func (s *terminals) recordAnswer(current *terminal, id ledger.TransactionID) {
	s.answerCount.Add(1)
	current.updateState(func() {
		current.history, current.dueTimes = append(current.history, id), current.dueTimes[1:]
		if current.hasSuccessor && current.resumedAt.IsZero() {
			current.resumedAt = time.Now()
		}
	})
}

// areOnSchedule reports whether no handoff is more than a second overdue.
func (s *terminals) areOnSchedule() bool {
	hasBacklog := false
	s.visitTerminals(func(current *terminal) {
		hasBacklog = hasBacklog || len(current.history) == 0 || len(current.dueTimes) > 0 && time.Since(current.dueTimes[0]) > time.Second
	})
	return !hasBacklog
}

func (s *terminals) resetSuccessions() {
	s.visitTerminals(func(current *terminal) { current.hasSuccessor, current.resumedAt = false, time.Time{} })
}

// listResumptionDelays is sorted, and omits the terminals that have had no answer of the successor.
func (s *terminals) listResumptionDelays(startedAt time.Time) (delays []time.Duration) {
	s.visitTerminals(func(current *terminal) {
		if !current.resumedAt.IsZero() {
			delays = append(delays, current.resumedAt.Sub(startedAt))
		}
	})
	slices.Sort(delays)
	return delays
}

// getLastVersionBefore returns the highest version that a terminal was answered with in a term before term.
func (s *terminals) getLastVersionBefore(term ledger.Term) (version ledger.Version) {
	s.visitTerminals(func(current *terminal) {
		for _, id := range current.history {
			if id.Term < term {
				version = max(version, id.Version)
			}
		}
	})
	return version
}

// listHistories follows stopHandoffs.
func (s *terminals) listHistories() (histories [][]ledger.TransactionID) {
	s.visitTerminals(func(current *terminal) { histories = append(histories, current.history) })
	return histories
}
