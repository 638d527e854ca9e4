package objectstore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// slowBucket ignores the context, as a system call does.
type slowBucket struct {
	Bucket
	duration  time.Duration
	deletions chan string
}

func (b slowBucket) DeleteObject(_ context.Context, name string) error {
	time.Sleep(b.duration)
	b.deletions <- name
	return nil
}

func TestCanceledChangeIsAwaitedUnlessItHangs(t *testing.T) {
	for duration, expectedCount := range map[time.Duration]int{time.Second: 1, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			backend := slowBucket{duration: duration, deletions: make(chan string, 1)}
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			err := newGuardedBucket(backend, "bucket", defaultStallTimeout).DeleteObject(ctx, "a")
			require.Len(t, backend.deletions, expectedCount)
			require.Equal(t, expectedCount == 1, err == nil, "err=%v", err)
			<-backend.deletions
		})
	}
}
