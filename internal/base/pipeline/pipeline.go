// Package pipeline processes jobs concurrently, and consumes their results in order.
package pipeline

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Run processes the jobs that produce submits on all cores, and consumes
// their results in submission order on one goroutine. It returns the first error
// in that order, so the outcome does not depend on scheduling. About two jobs
// per core are in progress or awaiting consumption.
func Run[Job, Result any](
	ctx context.Context,
	produce func(submit func(Job) error) error,
	process func(context.Context, Job) (Result, error),
	consume func(Result) error,
) error {
	return RunLimited(ctx, 2*runtime.GOMAXPROCS(0), produce, process, consume)
}

// RunLimited is Run with about jobCount jobs in progress or awaiting consumption.
func RunLimited[Job, Result any](
	ctx context.Context,
	jobCount int,
	produce func(submit func(Job) error) error,
	process func(context.Context, Job) (Result, error),
	consume func(Result) error,
) error {
	type outcome struct {
		result Result
		err    error
	}
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan chan outcome, jobCount)

	group.Go(func() error {
		for pending := range queue {
			completed := <-pending
			if completed.err != nil {
				return completed.err
			}
			if err := consume(completed.result); err != nil {
				return err
			}
		}
		return nil
	})
	produceErr := produce(func(job Job) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		pending := make(chan outcome, 1)
		select {
		case queue <- pending:
		case <-ctx.Done():
			return ctx.Err()
		}
		group.Go(func() error {
			result, err := process(ctx, job)
			pending <- outcome{result, err}
			return nil
		})
		return nil
	})
	close(queue)
	if err := group.Wait(); err != nil {
		return err
	}
	return produceErr
}

// SubmitAll returns a producer of jobs for Run.
func SubmitAll[Job any](jobs []Job) func(submit func(Job) error) error {
	return func(submit func(Job) error) error {
		for _, job := range jobs {
			if err := submit(job); err != nil {
				return err
			}
		}
		return nil
	}
}
