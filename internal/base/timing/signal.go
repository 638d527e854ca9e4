package timing

import "context"

// Signal wakes one worker. Signals that arrive before it wakes count as one. Its capacity must be 1.
type Signal chan struct{}

// Send never blocks.
func (s Signal) Send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait reports whether a signal came before ctx ended.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-s:
	}
	return ctx.Err() == nil
}
