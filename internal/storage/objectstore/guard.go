package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/blocking"
)

// maxCallCount bounds the goroutines and threads that a hanging storage can hold, for reads and for changes each.
const maxCallCount = 64

// changeGracePeriod is how long a canceled call that changes the bucket is awaited. A working disk ends it within
// that time, so a caller that has stopped leaves no writer behind in a directory that is then removed or opened again.
const changeGracePeriod = 2 * time.Second

// maxListingStepCount steps of one listing count as progress, so that a server with endless pages stalls it.
const maxListingStepCount = 10_000

// guardedBucket runs each call of backend on a goroutine that the caller can
// abandon. It also validates names and content, and names the object in errors.
type guardedBucket struct {
	backend      Bucket
	description  string
	stallTimeout time.Duration
	readGate     *blocking.Gate
	changeGate   *blocking.Gate
}

func newGuardedBucket(backend Bucket, description string, stallTimeout time.Duration) *guardedBucket {
	return &guardedBucket{
		backend: backend, description: description, stallTimeout: stallTimeout,
		readGate: blocking.NewGateWithGracePeriod(maxCallCount, 0), changeGate: blocking.NewGateWithGracePeriod(maxCallCount, changeGracePeriod),
	}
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

func runGuarded[Result any](ctx context.Context, b *guardedBucket, gate *blocking.Gate, action, name string, run func(context.Context, *guardedCall) (Result, error)) (Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	call := &guardedCall{stallTimeout: b.stallTimeout}
	call.stallTimer = time.AfterFunc(b.stallTimeout, func() { cancel(fmt.Errorf("no progress for %v", b.stallTimeout)) })
	defer call.stallTimer.Stop()

	var result Result
	err := ctx.Err()
	if name != "" && !isValidName(name) {
		err = errors.New("name is not a relative path")
	} else if err == nil {
		result, err = blocking.GetResult(ctx, gate, func() (Result, error) { return run(ctx, call) })
	}
	call.mutex.Lock()
	defer call.mutex.Unlock()
	call.hasReturned = true
	switch {
	case err == nil:
		return result, nil
	case call.streamErr != nil:
		err = call.streamErr
	case ctx.Err() != nil:
		err = requestError{context.Cause(ctx)}
	case !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrExists) && !errors.Is(err, ErrUnreadable) && !errors.Is(err, ErrNonconformingListing):
		err = requestError{err}
	}
	return result, fmt.Errorf("%s %.512q: %w", action, b.description+"/"+name, err)
}

func (b *guardedBucket) CreateObject(ctx context.Context, name string, content io.Reader, digest Digest) error {
	_, err := runGuarded(ctx, b, b.changeGate, "create", name, func(ctx context.Context, call *guardedCall) (struct{}, error) {
		verified := verifyingReader{source: content, expected: digest, actual: NewDigestWriter()}
		return struct{}{}, b.backend.CreateObject(ctx, name, guardedStream{call, verified.Read}, digest)
	})
	return err
}

func (b *guardedBucket) ReadObject(ctx context.Context, name string, offset, lengthBytes int64, output io.Writer) error {
	_, err := runGuarded(ctx, b, b.readGate, "read", name, func(ctx context.Context, call *guardedCall) (struct{}, error) {
		if offset < 0 || (lengthBytes <= 0 && lengthBytes != ToEnd) {
			return struct{}{}, fmt.Errorf("offset %d or length %d is out of range", offset, lengthBytes)
		}
		return struct{}{}, b.backend.ReadObject(ctx, name, offset, lengthBytes, guardedStream{call, output.Write})
	})
	return err
}

func (b *guardedBucket) GetObjectSize(ctx context.Context, name string) (int64, error) {
	return runGuarded(ctx, b, b.readGate, "inspect", name, func(ctx context.Context, _ *guardedCall) (int64, error) {
		return b.backend.GetObjectSize(ctx, name)
	})
}

func (b *guardedBucket) ListObjects(ctx context.Context, directory, startAfter string, limit int) ([]Object, error) {
	return runGuarded(ctx, b, b.readGate, "list", directory, func(ctx context.Context, call *guardedCall) ([]Object, error) {
		return b.backend.ListObjects(context.WithValue(ctx, listingCallKey{}, call), directory, startAfter, limit)
	})
}

func (b *guardedBucket) MoveObject(ctx context.Context, name, newName string) error {
	_, err := runGuarded(ctx, b, b.changeGate, "move", name, func(ctx context.Context, _ *guardedCall) (struct{}, error) {
		return struct{}{}, b.backend.MoveObject(ctx, name, newName)
	})
	return err
}

func (b *guardedBucket) DeleteObject(ctx context.Context, name string) error {
	_, err := runGuarded(ctx, b, b.changeGate, "delete", name, func(ctx context.Context, _ *guardedCall) (struct{}, error) {
		return struct{}{}, b.backend.DeleteObject(ctx, name)
	})
	return err
}
