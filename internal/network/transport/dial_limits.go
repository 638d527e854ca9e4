package transport

import "time"

const (
	// A dial may take handshakeMarginFactor times as long as a measured one, up to maxHandshakeTimeout.
	handshakeMarginFactor = 3
	maxHandshakeTimeout   = 30 * time.Second
)

type dialLimits struct {
	timeout, connectInterval time.Duration
}

// getDialLimits keeps the number of overlapping attempts to connect the same at any timeout.
func (p *peerState) getDialLimits() dialLimits {
	timeout := min(max(handshakeMarginFactor*time.Duration(p.handshakeDuration.Load()), handshakeTimeout), maxHandshakeTimeout)
	return dialLimits{timeout: timeout, connectInterval: timeout / (handshakeTimeout / connectInterval)}
}

// measureHandshake follows a timeout with long attempts, which only set the limits. The regular attempts stay short, so a link
// that was cut connects again as soon as it works. The first long attempt may span a cut or a pause, so the second one counts.
func (t *Transport) measureHandshake(peer *peerState, path string) {
	if !peer.isMeasuring.CompareAndSwap(false, true) {
		return
	}
	t.goroutines.Go(func() {
		defer peer.isMeasuring.Store(false)
		var startedAt time.Time
		for range 2 {
			startedAt = time.Now()
			connection, err := t.upgradeWithLimits(peer.ctx, peer, path, dialLimits{maxHandshakeTimeout, maxHandshakeTimeout})
			if err != nil {
				return
			}
			connection.Close()
		}
		peer.handshakeDuration.Store(int64(time.Since(startedAt)))
	})
}
