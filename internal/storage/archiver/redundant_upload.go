package archiver

import (
	"context"
	"sync"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

// An upload that transfers less than minAbortedUploadBytes is always completed.
const minAbortedUploadBytes = 4 << 20

// redundancyCheck ends an upload whose records have meanwhile appeared in the archive.
//
// Members take over from an uploader that is late, and it is late when disks, processors or the archive are
// overloaded. If each of them completed its copy, the takeover would multiply the load that has caused it.
type redundancyCheck struct {
	session     *session
	lastVersion ledger.Version
	// getArchivedVersion returns the end of the records that the node's other tasks have found, and that make the upload redundant.
	getArchivedVersion func() ledger.Version
	// cause is the error of a redundant upload.
	cause error

	hasFoundChunk atomic.Bool
}

// wrapThrottle returns a throttle that fails with c.cause once the upload is redundant. An upload calls its throttle only
// before its object appears, so it never aborts because of that object. The caller calls stop after the upload.
func (c *redundancyCheck) wrapThrottle(ctx context.Context, throttle pacing.Throttle) (_ pacing.Throttle, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	// The polls run beside the upload, which a round trip to a remote archive must not delay.
	startPolls := sync.OnceFunc(func() { poller.Go(func() { c.pollForChunk(ctx) }) })
	transferredBytes, isRedundant := 0, false
	return func(bytes int) error {
			if transferredBytes += bytes; transferredBytes >= minAbortedUploadBytes {
				startPolls()
				isRedundant = isRedundant || c.hasFoundChunk.Load() || c.getArchivedVersion() >= c.lastVersion
			}
			if isRedundant {
				return c.cause
			}
			return throttle.WaitForBytes(bytes)
		}, func() {
			cancel()
			poller.Wait()
		}
}

// pollForChunk returns once the archive has the chunk of c.lastVersion, or ctx ends. It ignores a failed request, which the upload meets too.
func (c *redundancyCheck) pollForChunk(ctx context.Context) {
	s := c.session
	for !c.hasFoundChunk.Load() && timing.SleepContext(ctx, s.options.PollInterval/2) {
		if name, isSigned := s.findSignedChunk(c.lastVersion); isSigned {
			_, err := s.archive.FindChunk(ctx, name)
			c.hasFoundChunk.Store(err == nil)
		}
	}
}
