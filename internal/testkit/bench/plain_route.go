package bench

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
)

// route is the order in which one terminal tries the nodes.
type route struct {
	addresses    []string
	position     int
	failureCount int // since the last answer
	// firstAnswerAt is the time of the present node's first retryable answer to this request, or zero.
	firstAnswerAt         time.Time
	sameNodeRetryDuration time.Duration
	// tlsConfigs is parallel to addresses, or nil. Each caches the terminal's session with one node.
	tlsConfigs []*tls.Config
	// headers holds the names and values that every request carries.
	headers [][2]string
}

// newRoute varies the order after the first node, so that the terminals of a
// failed node spread over all the others.
func (d *PlainDriver) newRoute(terminalIndex int) route {
	nodeCount := len(d.addresses)
	first := terminalIndex % nodeCount
	others := slices.Concat(d.addresses[first+1:], d.addresses[:first])
	rotation := terminalIndex / nodeCount % max(len(others), 1)
	result := route{sameNodeRetryDuration: d.SameNodeRetryDuration, addresses: slices.Concat(d.addresses[first:first+1], others[rotation:], others[:rotation])}
	if d.cluster.Token != "" {
		result.headers = append(result.headers, [2]string{"Authorization", "Bearer " + d.cluster.Token})
	}
	if d.cluster.LedgerID != "" {
		result.headers = append(result.headers, [2]string{"Ledger-Id", d.cluster.LedgerID})
	}
	for index := 0; d.usesTLS && index < nodeCount; index++ {
		config := cloneTLSConfig(d.cluster.TLSConfig, result.addresses[index])
		config.ClientSessionCache, config.DynamicRecordSizingDisabled = tls.NewLRUClientSessionCache(1), true
		result.tlsConfigs = append(result.tlsConfigs, config)
	}
	return result
}

// cloneTLSConfig returns a copy of base, which may be nil, for the node at the valid address.
func cloneTLSConfig(base *tls.Config, address string) *tls.Config {
	config := cmp.Or(base.Clone(), &tls.Config{})
	host, _, _ := net.SplitHostPort(address)
	config.ServerName = cmp.Or(config.ServerName, host)
	return config
}

func (r *route) getAddress() string {
	return r.addresses[r.position]
}

func (r *route) dialNode(ctx context.Context, deadline time.Time) (net.Conn, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", r.getAddress())
	if err != nil || r.tlsConfigs == nil {
		return socket, err
	}
	return runHandshake(ctx, socket, r.tlsConfigs[r.position])
}

// tlsSocket closes without the TLS alert, which can block on a paused node.
type tlsSocket struct{ *tls.Conn }

func (s tlsSocket) Close() error {
	return s.NetConn().Close()
}

// prepareRetry returns nil if the request should be sent again. After an
// overload it backs off and keeps the node. After any other retryable failure
// it selects the next node, and backs off once every node has failed.
func (r *route) prepareRetry(ctx context.Context, err error, isConnected bool) (changedNode bool, finalErr error) {
	failure, isRetryable := errors.AsType[retryableError](err)
	if !isRetryable {
		return false, err
	}
	if isConnected && r.firstAnswerAt.IsZero() {
		r.firstAnswerAt = time.Now()
	}
	if isConnected && time.Since(r.firstAnswerAt) < r.sameNodeRetryDuration {
		sleepUntil(ctx, time.Now().Add(meanBackoff/2))
		return false, ctx.Err()
	}
	r.failureCount, r.firstAnswerAt = r.failureCount+1, time.Time{}
	if failure.isOverload || r.failureCount >= len(r.addresses) {
		backoff := timing.ComputeBackoff(meanBackoff, meanBackoff<<maxBackoffDoublingCount, r.failureCount-len(r.addresses))
		sleepUntil(ctx, time.Now().Add(backoff/2+rand.N(backoff)))
	}
	if ctx.Err() != nil {
		return false, fmt.Errorf("%w; last attempt, at %s: %w", ctx.Err(), r.getAddress(), err)
	}
	if failure.isOverload || (isConnected && r.failureCount > len(r.addresses) && r.failureCount%outageAttemptsPerNode != 0) {
		return false, nil
	}
	r.position = (r.position + 1) % len(r.addresses)
	return true, nil
}
