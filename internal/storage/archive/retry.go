package archive

import (
	"context"
	"errors"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

const (
	maxAttemptCount = 5
	firstRetryDelay = 250 * time.Millisecond
)

// RetryRequest repeats request, with growing delays, while its failure may be
// temporary. It is for the steps of long work, such as an audit.
func RetryRequest(ctx context.Context, request func() error) error {
	for attempt := 1; ; attempt++ {
		err := request()
		isFinal := err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, objectstore.ErrNotFound)
		if isFinal || attempt == maxAttemptCount || !waitForRetry(ctx, attempt) {
			return err
		}
	}
}

// waitForRetry follows a failed attempt, counted from 1. It reports false if ctx has ended.
func waitForRetry(ctx context.Context, attempt int) bool {
	return timing.SleepContext(ctx, firstRetryDelay<<(attempt-1))
}
