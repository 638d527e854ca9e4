package httpapi

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const acceptRetryInterval = 50 * time.Millisecond

// limitedListener closes connections above the limit, and retries when the
// process is out of descriptors or buffers: fasthttp would stop serving.
type limitedListener struct {
	net.Listener
	server    *Server
	monitor   *closeMonitor
	closeOnce func() error
	logLimit  rate.Sometimes
}

// newLimitedListener admits the connections of listener, below its TLS layer if it has one.
func newLimitedListener(listener net.Listener, server *Server, monitor *closeMonitor) net.Listener {
	if secured, isTLS := listener.(*tlsListener); isTLS {
		// Under a low open-file limit, unauthenticated connections would reach the node's limit before their own.
		secured.maxUnauthenticatedCount = min(secured.maxUnauthenticatedCount, server.admission.GetLimits().ConnectionCount/2)
		secured.Listener = newLimitedListener(secured.Listener, server, monitor)
		return secured
	}
	return &limitedListener{
		Listener:  listener,
		server:    server,
		monitor:   monitor,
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
		default:
			if client := l.server.admission.AdmitConnection(connection); client != nil {
				socket := &clientSocket{Conn: connection, client: client}
				socket.stopMonitoring = l.monitor.addSocket(socket)
				return socket, nil
			}
			l.logLimit.Do(func() {
				l.server.logger.Warn("closing new client connections; raise memory_budget or the open-file limit", "max_connections", l.server.getConnectionCount())
			})
			connection.Close()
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
	return s.admission.GetConnectionCount()
}
