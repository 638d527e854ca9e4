package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// maxCallCount bounds the goroutines and threads that a hanging storage can hold.
const maxCallCount = 64

// maxListingStepCount steps of one listing count as progress, so that a server with endless pages stalls it.
const maxListingStepCount = 10_000

// guardedBucket runs each call of backend on a goroutine that the caller can
// abandon. It also validates names and content, and names the object in errors.
type guardedBucket struct {
	backend      Bucket
	description  string
	stallTimeout time.Duration
	callSlots    chan struct{}
}

func newGuardedBucket(backend Bucket, description string, stallTimeout time.Duration) *guardedBucket {
	return &guardedBucket{backend: backend, description: description, stallTimeout: stallTimeout, callSlots: make(chan struct{}, maxCallCount)}
}

// guardedCall is the state that one call shares with its goroutine.
type guardedCall struct {
	stallTimer   *time.Timer
	stallTimeout time.Duration

	mutex       sync.Mutex
	hasReturned bool
	// streamErr is a failure of the caller's stream, which a backend may not pass on.
	streamErr        error
	listingStepCount int
}

type listingCallKey struct{}

// recordListingProgress restarts the stall timeout of the listing of ctx. A page may hold no object, as in a bucket with delete markers.
func recordListingProgress(ctx context.Context) {
	if call, isGuarded := ctx.Value(listingCallKey{}).(*guardedCall); isGuarded {
		call.mutex.Lock()
		defer call.mutex.Unlock()
		if call.listingStepCount++; !call.hasReturned && call.listingStepCount <= maxListingStepCount {
			call.stallTimer.Reset(call.stallTimeout)
		}
	}
}

// guardedStream is the caller's reader or writer. It is not used after the call
// has returned, and time spent in it, such as in a throttle, is not a stall.
type guardedStream struct {
	call     *guardedCall
	transfer func([]byte) (int, error)
}

func (s guardedStream) Read(buffer []byte) (int, error) {
	return s.transferBytes(buffer)
}

func (s guardedStream) Write(data []byte) (int, error) {
	return s.transferBytes(data)
}

func (s guardedStream) transferBytes(buffer []byte) (int, error) {
	s.call.mutex.Lock()
	defer s.call.mutex.Unlock()
	if s.call.hasReturned {
		return 0, context.Canceled
	}
	s.call.stallTimer.Stop()
	defer s.call.stallTimer.Reset(s.call.stallTimeout)
	count, err := s.transfer(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		s.call.streamErr = err
	}
	return count, err
}

func runGuarded[Result any](ctx context.Context, b *guardedBucket, action, name string, run func(context.Context, *guardedCall) (Result, error)) (Result, error) {
	type outcome struct {
		result Result
		err    error
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	call := &guardedCall{stallTimeout: b.stallTimeout}
	call.stallTimer = time.AfterFunc(b.stallTimeout, func() { cancel(fmt.Errorf("no progress for %v", b.stallTimeout)) })
	defer call.stallTimer.Stop()

	outcomes := make(chan outcome, 1)
	if name != "" && !isValidName(name) {
		outcomes <- outcome{err: errors.New("name is not a relative path")}
	} else if ctx.Err() == nil {
		select {
		case b.callSlots <- struct{}{}:
			go func() {
				defer func() { <-b.callSlots }()
				result, err := run(ctx, call)
				outcomes <- outcome{result, err}
			}()
		case <-ctx.Done():
		}
	}
	var completed outcome
	select {
	case completed = <-outcomes:
	case <-ctx.Done():
		completed.err = ctx.Err()
	}
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.hasReturned = true
	switch {
	case completed.err == nil:
		return completed.result, nil
	case call.streamErr != nil:
		completed.err = call.streamErr
	case ctx.Err() != nil:
		completed.err = requestError{context.Cause(ctx)}
	case !errors.Is(completed.err, ErrNotFound) && !errors.Is(completed.err, ErrExists) && !errors.Is(completed.err, ErrUnreadable):
		completed.err = requestError{completed.err}
	}
	return completed.result, fmt.Errorf("%s %.512q: %w", action, b.description+"/"+name, completed.err)
}

func (b *guardedBucket) CreateObject(ctx context.Context, name string, content io.Reader, digest Digest) error {
	_, err := runGuarded(ctx, b, "create", name, func(ctx context.Context, call *guardedCall) (struct{}, error) {
		verified := verifyingReader{source: content, expected: digest, actual: NewDigestWriter()}
		return struct{}{}, b.backend.CreateObject(ctx, name, guardedStream{call, verified.Read}, digest)
	})
	return err
}

func (b *guardedBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	_, err := runGuarded(ctx, b, "read", name, func(ctx context.Context, call *guardedCall) (struct{}, error) {
		if offset < 0 || (lengthBytes <= 0 && lengthBytes != ToEnd) {
			return struct{}{}, fmt.Errorf("offset %d or length %d is out of range", offset, lengthBytes)
		}
		return struct{}{}, b.backend.ReadObject(ctx, name, offset, lengthBytes, guardedStream{call, output.Write})
	})
	return err
}

func (b *guardedBucket) GetObjectSize(ctx context.Context, name string) (int64, error) {
	return runGuarded(ctx, b, "inspect", name, func(ctx context.Context, _ *guardedCall) (int64, error) {
		return b.backend.GetObjectSize(ctx, name)
	})
}

func (b *guardedBucket) ListObjects(ctx context.Context, directory, startAfter string, limit int) ([]Object, error) {
	return runGuarded(ctx, b, "list", directory, func(ctx context.Context, call *guardedCall) ([]Object, error) {
		return b.backend.ListObjects(context.WithValue(ctx, listingCallKey{}, call), directory, startAfter, limit)
	})
}

func (b *guardedBucket) MoveObject(ctx context.Context, name, newName string) error {
	_, err := runGuarded(ctx, b, "move", name, func(ctx context.Context, _ *guardedCall) (struct{}, error) {
		return struct{}{}, b.backend.MoveObject(ctx, name, newName)
	})
	return err
}

func (b *guardedBucket) DeleteObject(ctx context.Context, name string) error {
	_, err := runGuarded(ctx, b, "delete", name, func(ctx context.Context, _ *guardedCall) (struct{}, error) {
		return struct{}{}, b.backend.DeleteObject(ctx, name)
	})
	return err
}
