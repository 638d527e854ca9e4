package httpapi

import (
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/reactor"
)

const acceptRetryInterval = 50 * time.Millisecond

// limitedListener closes connections above the limit, and retries when the
// process is out of descriptors or buffers: fasthttp would stop serving.
type limitedListener struct {
	net.Listener
	server    *Server
	queue     *acceptQueue
	closeOnce func() error
	logLimit  rate.Sometimes
}

// newLimitedListener admits the connections of listener, below its TLS layer if it has one.
func newLimitedListener(listener net.Listener, server *Server) net.Listener {
	if secured, isTLS := listener.(*tlsListener); isTLS {
		// Under a low open-file limit, unauthenticated connections would reach the node's limit before their own.
		secured.maxUnauthenticatedCount = min(secured.maxUnauthenticatedCount, server.admission.GetLimits().ConnectionCount/2)
		secured.Listener = newLimitedListener(secured.Listener, server)
		return secured
	}
	l := &limitedListener{
		Listener:  listener,
		server:    server,
		closeOnce: sync.OnceValue(listener.Close),
		logLimit:  rate.Sometimes{Interval: 10 * time.Second},
	}
	getCapacity := func() int { return server.admission.GetConnectionLimit() - server.getConnectionCount() }
	l.queue = startAcceptQueue(l.acceptWithRetries, getCapacity, handshakeOverloadDelay)
	return l
}

func (l *limitedListener) acceptWithRetries() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if !isResourceError(err) {
			return connection, err
		}
		l.logLimit.Do(func() { l.server.logger.Warn("accept client connection failed, retrying", "error", err) })
		time.Sleep(acceptRetryInterval)
	}
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.queue.popConnection()
		if err != nil {
			return nil, err
		}
		socket := &clientSocket{Socket: reactor.NewSocket(connection)}
		if socket.client = l.server.admission.AdmitConnection(socket.Socket); socket.client != nil {
			socket.headers.client, socket.headers.hasPrincipals = socket.client, l.server.service.HasPrincipals()
			socket.Register(socket.handlePeerClose)
			return socket, nil
		}
		l.logLimit.Do(func() {
			l.server.logger.Warn("closing new client connections; raise memory_budget or the open-file limit", "max_connections", l.server.getConnectionCount())
		})
		connection.Close()
	}
}

func (l *limitedListener) Close() error {
	l.queue.closeWithError(net.ErrClosed)
	return l.closeOnce()
}

// taskListener serves each connection in a reactor.Task, where fasthttp would start a
// goroutine. fasthttp still calls Accept, because its Shutdown ignores a server without a listener.
type taskListener struct {
	net.Listener
	server *Server
}

// Accept returns errors only.
func (l taskListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		socket := getSocket(connection)
		_, socket.isBelowTLS = connection.(*tlsConnection)
		socket.task = reactor.NewTask(reactor.Normal, func(task *reactor.Task) {
			defer socket.headers.releaseCharge() // A connection can end without a response.
			socket.SetReader(task)
			socket.SetWriter(task)
			if l.server.shutdownContext.Err() != nil {
				_ = connection.Close()
			} else if err := l.server.httpServer.ServeConn(connection); err != nil {
				l.server.logger.Debug("a client connection failed", "error", err)
			}
		})
		socket.task.Wake()
	}
}

func isResourceError(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOBUFS) || errors.Is(err, syscall.ENOMEM)
}

func (s *Server) getConnectionCount() int {
	return s.admission.GetConnectionCount()
}
