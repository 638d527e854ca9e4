// Package blocking gives a deadline to calls that cannot be interrupted, such as a read of a stalled disk.
package blocking

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"time"
)

// readGracePeriod follows the end of a context. A read of a working disk ends within it, and so stays under its caller's limits.
const readGracePeriod = 200 * time.Millisecond

// ErrAbandoned reports a call that did not end in time, or did not start. It may still be running.
var ErrAbandoned = errors.New("the operation did not end in time")

// Gate runs each call on its own goroutine. Its capacity bounds the threads,
// descriptors and buffers of the running calls, including the abandoned ones.
type Gate struct {
	slots       chan struct{}
	gracePeriod time.Duration

	mutex       sync.Mutex
	abandonedAt map[*Call]time.Time
}

// NewGate returns a Gate for capacity calls.
func NewGate(capacity int) *Gate {
	return NewGateWithGracePeriod(capacity, readGracePeriod)
}

// NewGateWithGracePeriod returns a Gate that abandons a call gracePeriod after the end of its context.
func NewGateWithGracePeriod(capacity int, gracePeriod time.Duration) *Gate {
	return &Gate{slots: make(chan struct{}, capacity), gracePeriod: gracePeriod, abandonedAt: map[*Call]time.Time{}}
}

// Call is one run of a Gate.
type Call struct {
	done       chan struct{}
	err        error
	panicValue string

	mutex                   sync.Mutex
	isAbandoned, isFinished bool
}

// Deliver calls use, unless the caller of Run has left. That caller does not leave meanwhile, so use must not block.
func (c *Call) Deliver(use func() error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isAbandoned {
		return ErrAbandoned
	}
	return use()
}

// Run returns the result of work, or ErrAbandoned shortly after ctx ends. work may outlive Run, so it
// touches the caller's memory only in Deliver. With ErrAbandoned, cleanUp, unless nil, is called once work is not running.
func (g *Gate) Run(ctx context.Context, work func(*Call) error, cleanUp func()) error {
	if cleanUp == nil {
		cleanUp = func() {}
	}
	if !g.acquireSlot(ctx) {
		cleanUp()
		return ErrAbandoned
	}
	call := &Call{done: make(chan struct{})}
	go g.executeCall(call, work, cleanUp)
	select {
	case <-call.done:
	case <-ctx.Done():
		select {
		case <-call.done:
		case <-time.After(g.gracePeriod):
			if g.abandonCall(call) {
				return ErrAbandoned
			}
		}
	}
	if call.panicValue != "" {
		panic(call.panicValue)
	}
	return call.err
}

// GetResult is Gate.Run for work that returns a value.
func GetResult[T any](ctx context.Context, gate *Gate, work func() (T, error)) (result T, err error) {
	var value T
	if err = gate.Run(ctx, func(*Call) (err error) {
		value, err = work()
		return err
	}, nil); !errors.Is(err, ErrAbandoned) {
		result = value
	}
	return result, err
}

func (g *Gate) acquireSlot(ctx context.Context) bool {
	select {
	case g.slots <- struct{}{}:
		return true
	default:
	}
	select {
	case g.slots <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

func (g *Gate) executeCall(call *Call, work func(*Call) error, cleanUp func()) {
	defer func() {
		// The caller decides whether a panic ends the process.
		if value := recover(); value != nil {
			call.panicValue = fmt.Sprintf("%v\n\n%s", value, debug.Stack())
		}
		call.mutex.Lock()
		call.isFinished = true
		call.mutex.Unlock()
		if call.isAbandoned {
			cleanUp()
			g.mutex.Lock()
			delete(g.abandonedAt, call)
			g.mutex.Unlock()
		}
		<-g.slots
		close(call.done)
	}()
	call.err = work(call)
}

// abandonCall reports false if call has finished.
func (g *Gate) abandonCall(call *Call) bool {
	call.mutex.Lock()
	defer call.mutex.Unlock()
	if call.isFinished {
		return false
	}
	call.isAbandoned = true
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.abandonedAt[call] = time.Now()
	return true
}

// GetStallDuration returns how long the oldest abandoned call has run without its caller, or 0.
func (g *Gate) GetStallDuration() (longest time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, abandonedAt := range g.abandonedAt {
		longest = max(longest, time.Since(abandonedAt))
	}
	return longest
}
