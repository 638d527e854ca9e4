package httpapi

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	acceptRetryInterval = 50 * time.Millisecond
	// reservedDescriptorCount covers the store's open tables, the ledger, the WAL and the peers.
	reservedDescriptorCount = 10_000
)

// computeConnectionLimit keeps clients from taking the descriptors that storage
// needs. A connection that its client has abandoned is held until its request
// ends, so an outage multiplies the connections of retrying clients.
func computeConnectionLimit(descriptorLimit uint64) int {
	available := descriptorLimit - min(descriptorLimit/2, reservedDescriptorCount)
	return int(min(available, uint64(defaultLimits.maxConnections)))
}

// limitedListener closes connections above the limit, and retries when the
// process is out of descriptors or buffers: fasthttp would stop serving.
type limitedListener struct {
	net.Listener
	server    *Server
	closeOnce func() error
	logLimit  rate.Sometimes
}

func newLimitedListener(listener net.Listener, server *Server) *limitedListener {
	// Under a low open-file limit, unauthenticated connections would reach the node's limit before their own.
	if secured, isTLS := listener.(*tlsListener); isTLS {
		secured.maxUnauthenticatedCount = min(secured.maxUnauthenticatedCount, server.limits.maxConnections/2)
	}
	return &limitedListener{
		Listener:  listener,
		server:    server,
		closeOnce: sync.OnceValue(listener.Close),
		logLimit:  rate.Sometimes{Interval: 10 * time.Second},
	}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		switch {
		case isResourceError(err):
			l.logLimit.Do(func() { l.server.logger.Warn("accept client connection failed, retrying", "error", err) })
			time.Sleep(acceptRetryInterval)
		case err != nil:
			return nil, err
		case l.server.getConnectionCount() >= l.server.limits.maxConnections:
			l.logLimit.Do(func() {
				l.server.logger.Warn("closing new client connections", "max_connections", l.server.limits.maxConnections)
			})
			connection.Close()
		default:
			return connection, nil
		}
	}
}

func (l *limitedListener) Close() error {
	return l.closeOnce()
}

func isResourceError(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOBUFS) || errors.Is(err, syscall.ENOMEM)
}

func (s *Server) getConnectionCount() int {
	return int(s.httpServer.GetCurrentConcurrency())
}
