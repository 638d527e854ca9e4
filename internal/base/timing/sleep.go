// Package timing provides delays that a context can cancel.
package timing

import (
	"context"
	"time"
)

// SleepContext reports whether duration passed before ctx ended.
func SleepContext(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

var tickOrigin = time.Now()

// GetTickDelay returns the time until the process's age is the next multiple of period: above 0, and at most period.
// Polls whose periods divide one another then share a wake-up, which costs an idle process more than their work.
func GetTickDelay(period time.Duration) time.Duration {
	// The age is negative under a fake clock.
	return period - (time.Since(tickOrigin)%period+period)%period
}

// SleepUntilTick is SleepContext for GetTickDelay(period).
func SleepUntilTick(ctx context.Context, period time.Duration) bool {
	return SleepContext(ctx, GetTickDelay(period))
}
