package standby

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// maxPageTimeout lets the timeouts of a request decide on a link that is slow to every member.
	maxPageTimeout = 16 * time.Second
	// A round is slow if it has waited slowRoundDuration for its member.
	slowRoundDuration = time.Second
	// Once every member has been slow, only one in slowRoundPeriod slow rounds tries the next.
	slowRoundPeriod = 32
)

var errPageTimeout = errors.New("no page of records has arrived")

// memberSelector decides when the rounds leave a member that is silent or slow.
type memberSelector struct {
	// waitDuration is the time for which the present round has waited for its member.
	waitDuration time.Duration
	// timeoutCount and slowCount count such rounds since the last fast one.
	timeoutCount, slowCount int
}

// getPageTimeout doubles each time that all endpoints have exceeded it.
func (m *memberSelector) getPageTimeout(endpointCount int) time.Duration {
	return min(positionTimeout<<min(m.timeoutCount/endpointCount, 8), maxPageTimeout)
}

// iteratePages is source.IterateRecordPages with a timeout for each page, which excludes the caller's time.
func (m *memberSelector) iteratePages(ctx context.Context, source *transfer.Cluster, first, last ledger.Version) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		timeout, startTime := m.getPageTimeout(len(source.Endpoints)), time.Now()
		timer := time.AfterFunc(timeout, func() { cancel(errPageTimeout) })
		defer timer.Stop()
		for frames, err := range source.IterateRecordPages(ctx, first, last, last) {
			timer.Stop()
			if m.waitDuration += time.Since(startTime); err != nil && errors.Is(context.Cause(ctx), errPageTimeout) {
				err = fmt.Errorf("%w from %s within %v", errPageTimeout, source.Endpoints[0], timeout)
			}
			if !yield(frames, err) {
				return
			}
			startTime = time.Now()
			timer.Reset(timeout)
		}
	}
}

// finishRound takes the result of a round, and reports whether its member must be left although it has answered.
func (m *memberSelector) finishRound(err error, endpointCount int) (isLeft bool) {
	isSlow := m.waitDuration > slowRoundDuration
	switch m.waitDuration = 0; {
	case errors.Is(err, errPageTimeout):
		m.timeoutCount++
	case err == nil && isSlow:
		m.slowCount++
		return m.slowCount < endpointCount || m.slowCount%slowRoundPeriod == 0
	case err == nil:
		m.timeoutCount, m.slowCount = 0, 0
	}
	return false
}
