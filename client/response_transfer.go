package client

import (
	"cmp"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A response has stalled after this fraction of the attempt timeout without a byte.
	stallTimeoutDivisor = 5
	// Copies of a response are compared at this fraction of the time that an attempt has.
	comparisonIntervalDivisor = 20
	// A copy that is behind continues only if it is this many times as fast as the leading one.
	minSpeedRatio = 2
)

// errRedundantResponse is no fault of the endpoint.
var errRedundantResponse = errors.New("another attempt is receiving the response")

// responseProgress is the part of one attempt's response that has arrived.
type responseProgress struct {
	receivedBytes atomic.Int64
	isRedundant   atomic.Bool
	// hasSocketActivity is set if a part of a TLS record has arrived since the last comparison.
	hasSocketActivity atomic.Bool
	// timeout cancels the attempt. It is set before the first byte is counted.
	timeout atomic.Pointer[time.Timer]
	// comparedBytes is receivedBytes at the last comparison, and gainedBytes its increase since the one before. Only the call uses them.
	comparedBytes, gainedBytes int64
	// samples has comparedBytes at the comparisons of the last attempt timeout, once it is at least minLinkLimitBytes.
	samples []int64
}

// getMeanGain returns the bytes per interval since samples[index].
func (p *responseProgress) getMeanGain(index int) int64 {
	return (p.comparedBytes - p.samples[index]) / int64(len(p.samples)-1-index)
}

// getSustainedGain returns the lowest mean gain since any sample. One interval
// overstates the speed of a response that arrives in bursts, such as TLS records.
func (p *responseProgress) getSustainedGain() int64 {
	gain := p.gainedBytes
	for index := range len(p.samples) - 1 {
		gain = min(gain, p.getMeanGain(index))
	}
	return gain
}

// progressReader reads the response of one attempt.
type progressReader struct {
	progress *responseProgress
	socket   io.Reader
}

func (r progressReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.socket.Read(buffer)
	r.progress.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

// monitoredSocket is below a TLS connection, which delivers only complete records. Only its reader sets progress, which may be nil.
type monitoredSocket struct {
	net.Conn
	progress *responseProgress
}

func (s *monitoredSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	if byteCount > 0 && s.progress != nil {
		s.progress.hasSocketActivity.Store(true)
	}
	return byteCount, err
}

// responseTransfer selects among the copies of a large response. Only a second copy
// shows whether the slow link is a node's, or the client's own, which all copies share.
type responseTransfer struct {
	// leading has the most bytes among the copies that are arriving. It has stalled at stallTime.
	leading      *attempt
	stallTime    time.Time
	droppedCount int
}

// compareCopies cancels each copy of a large response that is behind another and is not much faster.
func (h *hedgedCall) compareCopies(now time.Time) {
	var copies []*attempt
	for _, a := range h.inFlight {
		if progress := a.progress; progress != nil && !progress.isRedundant.Load() {
			progress.gainedBytes = progress.receivedBytes.Load() - progress.comparedBytes
			if progress.comparedBytes += progress.gainedBytes; progress.comparedBytes >= minLinkLimitBytes {
				progress.samples = append(progress.samples[max(len(progress.samples)-comparisonIntervalDivisor, 0):], progress.comparedBytes)
				copies = append(copies, a)
			}
		}
	}
	slices.SortStableFunc(copies, func(a, b *attempt) int { return cmp.Compare(b.progress.comparedBytes, a.progress.comparedBytes) })
	index := slices.IndexFunc(copies, func(a *attempt) bool { return a.progress.gainedBytes > 0 })
	defer h.extendAttempts(now)
	if index < 0 {
		return
	}
	leading := copies[index]
	h.transfer.leading, h.transfer.stallTime = leading, now.Add(h.client.options.AttemptTimeout/stallTimeoutDivisor)
	for _, a := range copies[index+1:] {
		hasFullInterval := len(a.progress.samples) > 1
		if !hasFullInterval || a.progress.getMeanGain(0) > minSpeedRatio*leading.progress.getSustainedGain() {
			continue
		}
		if a.startTime.Before(leading.startTime) {
			h.client.balancer.penalizeEndpoint(a.endpoint, now)
		}
		h.transfer.droppedCount++
		a.progress.isRedundant.Store(true)
		a.cancel()
	}
}

// selectArrivingCopies includes the copy with the most bytes while it receives a TLS record, which can take longer than the attempt timeout.
func (h *hedgedCall) selectArrivingCopies() (arriving []*responseProgress) {
	var largest *responseProgress
	isLargestActive := false
	for _, a := range h.inFlight {
		progress := a.progress
		if progress == nil || progress.comparedBytes == 0 || progress.isRedundant.Load() {
			continue
		}
		if isActive := progress.hasSocketActivity.Swap(false); largest == nil || progress.comparedBytes > largest.comparedBytes {
			largest, isLargestActive = progress, isActive
		}
		if progress.gainedBytes > 0 && progress.comparedBytes >= minLinkLimitBytes {
			arriving = append(arriving, progress)
		}
	}
	if isLargestActive && largest.gainedBytes == 0 {
		arriving = append(arriving, largest)
	}
	return arriving
}

// extendAttempts restarts the attempt timeout of each copy that is arriving, since other copies may have delayed it.
// A further attempt after each AttemptTimeout replaces the failover that the timeout would have caused.
// A call that cannot hedge has no other failover, so its timeout is fixed.
func (h *hedgedCall) extendAttempts(now time.Time) {
	arriving := h.selectArrivingCopies()
	if len(arriving) == 0 || h.hedgeDelay >= hedgingDisabled || h.isSerial || h.client.getMaxAttemptCount() == 1 {
		return
	}
	for _, progress := range arriving {
		progress.timeout.Load().Reset(h.client.options.AttemptTimeout)
	}
	if now.Sub(h.lastStartTime) >= h.client.options.AttemptTimeout {
		h.retryDue, h.transfer.stallTime = true, now
		h.startDueAttempt()
	}
}

// postponeNextCopy leaves the link to a larger copy for one AttemptTimeout, if failed timed out in its response before it could be compared.
func (h *hedgedCall) postponeNextCopy(failed *attempt) {
	if failed.progress == nil || failed.progress.comparedBytes == 0 || !errors.Is(failed.failure, errNoResponse) {
		return
	}
	minBytes := max(failed.progress.comparedBytes, minLinkLimitBytes)
	if slices.ContainsFunc(h.inFlight, func(a *attempt) bool { return a.progress != nil && a.progress.comparedBytes >= minBytes }) {
		h.lastStartTime = time.Now()
		h.timer.Reset(h.client.options.AttemptTimeout)
	}
}

// getTransferDelay is positive while a large response is arriving that has been compared with enough copies.
func (h *hedgedCall) getTransferDelay() time.Duration {
	if h.transfer.droppedCount < h.client.getMaxAttemptCount()-1 || !slices.Contains(h.inFlight, h.transfer.leading) {
		return 0
	}
	return time.Until(h.transfer.stallTime)
}
