package client

import (
	"errors"
	"io"
	"sync"
	"time"
)

// A response has stalled after this fraction of the attempt timeout without a byte.
const stallTimeoutDivisor = 5

// errRedundantResponse is no fault of the endpoint.
var errRedundantResponse = errors.New("another attempt is receiving the response")

// responseTransfer lets one attempt of a call at a time receive a large response, since copies would share the link.
type responseTransfer struct {
	stallTimeout time.Duration

	mutex     sync.Mutex
	receiver  *transferReader
	stallTime time.Time
}

// acquireLink records progress of reader. It reports false while another reader makes progress.
func (t *responseTransfer) acquireLink(reader *transferReader) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now := time.Now(); t.receiver == reader || !now.Before(t.stallTime) {
		t.receiver, t.stallTime = reader, now.Add(t.stallTimeout)
	}
	return t.receiver == reader
}

func (t *responseTransfer) releaseLink(reader *transferReader) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.receiver == reader {
		t.receiver, t.stallTime = nil, time.Time{}
	}
}

// getTimeUntilStall is positive while a large response is arriving.
func (t *responseTransfer) getTimeUntilStall() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return time.Until(t.stallTime)
}

// transferReader reads the response of one attempt.
type transferReader struct {
	transfer      *responseTransfer
	socket        io.Reader
	receivedBytes int
	// isRedundant outlives errRedundantResponse, which the parser may replace.
	isRedundant bool
}

func (r *transferReader) Read(buffer []byte) (int, error) {
	if r.receivedBytes >= minLinkLimitBytes && !r.transfer.acquireLink(r) {
		r.isRedundant = true
		return 0, errRedundantResponse
	}
	byteCount, err := r.socket.Read(buffer)
	r.receivedBytes += byteCount
	return byteCount, err
}
