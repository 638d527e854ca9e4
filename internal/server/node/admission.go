package node

import (
	"context"
	"fmt"
	"math"
	"syscall"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/stage"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/forward"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/server/admission"
)

func (n *Node) newAdmissionController() (*admission.Controller, error) {
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return nil, fmt.Errorf("read the open-file limit: %w", err)
	}
	limits, err := admission.ComputeLimits(int(n.config.GetClientBytes()), int(min(descriptors.Cur, math.MaxInt32)), host.GetBusyProcessorCount())
	if err != nil {
		return nil, err
	}
	return admission.NewController(limits, func() int {
		if current := n.instance.Load(); current != nil {
			return current.replica.GetStore().CountDescriptors()
		}
		return 0
	}), nil
}

// admitPeerRequests precedes a client's requests to all members. Until release, the caller waits for nothing that the client controls.
func admitPeerRequests(ctx context.Context) (release func(), _ error) {
	client := admission.GetClient(ctx)
	if err := client.Acquire(ctx, admission.PeerRequests, 1); err != nil {
		return nil, err
	}
	return func() { client.Release(admission.PeerRequests, 1) }, nil
}

// loopWait is a client's submission or read, which the loop completes by its deadline.
type loopWait struct {
	instance   *instance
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
	if err := w.instance.postRequest(func() error {
		if w.submission != nil {
			w.instance.replica.Submit(w.submission)
		} else {
			w.instance.replica.Read(w.read)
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
			w.instance.replica.CancelSubmission(w.submission)
		} else {
			w.instance.replica.CancelRead(w.read)
		}
	}))
}
