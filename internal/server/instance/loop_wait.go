package instance

import (
	"context"
	"fmt"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/admission"
)

// loopWait is a client's submission or read, which the loop completes by its deadline.
type loopWait struct {
	instance   *Instance
	submission *forward.Submission
	read       *replica.Read
	readErr    error
	completion reactor.Completion
}

// waitForCompletion does not watch the ctx of a client, which would cost each request a timer.
// A worker must return when its ctx ends: after the loop has stopped, the replica
// completes its reads only once all workers have returned.
func (w *loopWait) waitForCompletion(ctx context.Context) error {
	w.completion.Start(reactor.GetTask(ctx))
	if err := w.instance.PostRequest(func() error {
		if w.submission != nil {
			w.instance.Replica.Submit(w.submission)
		} else {
			w.instance.Replica.Read(w.read)
		}
		return nil
	}); err != nil {
		return err
	}
	client := admission.GetClient(ctx)
	if client == nil && w.read != nil {
		completed := make(chan struct{})
		go func() {
			w.completion.Wait()
			close(completed)
		}()
		select {
		case <-completed:
		case <-ctx.Done():
			// The loop reports the same deadline as ErrTimeout, and callers must not depend on which is first.
			return fmt.Errorf("%w: %w", cluster.ErrTimeout, ctx.Err())
		}
	}
	client.SetCanceler(w)
	defer client.SetCanceler(nil)
	w.completion.Wait()
	return w.readErr
}

func (w *loopWait) completeRead(err error) {
	w.readErr = err
	w.completion.Complete()
}

// Cancel implements admission.Canceler. A replica that is closed has completed the wait.
func (w *loopWait) Cancel() {
	w.instance.requests.Post(stage.NewEvent(func() {
		if w.submission != nil {
			w.instance.Replica.CancelSubmission(w.submission)
		} else {
			w.instance.Replica.CancelRead(w.read)
		}
	}))
}
