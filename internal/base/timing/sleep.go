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
