// Package clientport accepts, admits and secures the connections of clients, and ends them at a shutdown.
// Each connection is served by one reactor.Task. The package knows no protocol above TLS.
package clientport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/admission"
)

// firstRequestTimeout is the age up to which a connection without a request survives a shutdown, since its request may be in flight.
const firstRequestTimeout = 5 * time.Second

// Options configures a Port.
type Options struct {
	Admission *admission.Controller
	Logger    *slog.Logger
	// Identity enables TLS, unless it is nil. Clients can then present certificates.
	Identity  *pki.Identity
	TLSLimits TLSLimits
	// ServeConnection runs in the connection's task, after the handshake. The connection is closed when it returns.
	ServeConnection func(*Connection)
	// RefusePlaintext answers a client that does not speak TLS.
	RefusePlaintext func(net.Conn)
}

// Port serves the connections of listeners.
type Port struct {
	options   Options
	tlsConfig *tls.Config
	// handshakes limits concurrent key exchanges and signatures. A slot is held
	// from a complete ClientHello to the response, never while waiting for a client.
	handshakes      handshakeQueue
	unauthenticated pki.AdmissionLimit
	anonymous       anonymousShare
	logLimit        rate.Sometimes
	// shutdownContext is canceled, under mutex, when Shutdown starts.
	shutdownContext context.Context
	startShutdown   context.CancelFunc

	mutex       sync.Mutex
	connections map[*Connection]struct{}
	lastID      uint64
	// tasks counts the connections and the listeners, and does not grow after the start of a shutdown.
	tasks sync.WaitGroup
}

// New returns a port without a listener.
func New(options Options) *Port {
	p := &Port{
		options:     options,
		handshakes:  handshakeQueue{freeSlotCount: options.TLSLimits.HandshakeCount, overloadDelay: handshakeOverloadDelay},
		anonymous:   newAnonymousShare(),
		logLimit:    rate.Sometimes{Interval: 10 * time.Second},
		connections: map[*Connection]struct{}{},
	}
	p.shutdownContext, p.startShutdown = context.WithCancel(context.Background())
	if options.Identity != nil {
		p.tlsConfig = newTLSConfig(options.Identity)
	}
	return p
}

// GetShutdownContext returns a context that is canceled when Shutdown starts.
func (p *Port) GetShutdownContext() context.Context {
	return p.shutdownContext
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (p *Port) Serve(listener net.Listener) error {
	if !p.addListener() {
		return listener.Close()
	}
	defer p.tasks.Done()
	defer listener.Close()
	controller := p.options.Admission
	getCapacity := func() int { return controller.GetConnectionLimit() - controller.GetConnectionCount() }
	queue := startAcceptQueue(func() (net.Conn, error) { return p.acceptWithRetries(listener) }, getCapacity, handshakeOverloadDelay)
	defer context.AfterFunc(p.shutdownContext, func() { queue.closeWithError(net.ErrClosed) })()
	for {
		accepted, err := queue.popConnection()
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return err
		}
		if connection := p.admitConnection(accepted); connection != nil {
			p.startTask(connection)
		}
	}
}

// addListener makes Shutdown wait for a call of Serve. It reports false if the shutdown has started.
func (p *Port) addListener() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.shutdownContext.Err() != nil {
		return false
	}
	p.tasks.Add(1)
	return true
}

func (p *Port) startTask(connection *Connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.shutdownContext.Err() != nil {
		_ = connection.socket.Close()
		return
	}
	p.lastID++
	connection.ID, p.connections[connection] = p.lastID, struct{}{}
	p.tasks.Add(1)
	connection.Task = reactor.NewTask(reactor.Normal, func(task *reactor.Task) {
		defer p.removeConnection(connection)
		connection.socket.SetReader(task)
		connection.socket.SetWriter(task)
		if err := connection.completeHandshake(); err != nil {
			p.options.Logger.Debug("the handshake of a client failed", "error", err)
			return
		}
		p.options.ServeConnection(connection)
	})
	connection.Task.Wake()
}

func (p *Port) removeConnection(connection *Connection) {
	defer p.tasks.Done()
	_ = connection.Close()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, connection)
}

// Shutdown closes the listeners and the idle connections, and waits until the others have ended. It closes those too once ctx is done.
func (p *Port) Shutdown(ctx context.Context) error {
	p.mutex.Lock()
	p.startShutdown()
	for connection := range p.connections {
		if connection.state.Load() == stateNew {
			time.AfterFunc(time.Until(connection.AcceptedAt.Add(firstRequestTimeout)), func() { connection.endIfInState(stateNew) })
		} else {
			connection.endIfInState(stateIdle)
		}
	}
	p.mutex.Unlock()

	drained := make(chan struct{})
	go func() {
		p.tasks.Wait()
		close(drained)
	}()
	select {
	case <-drained:
		return nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	remaining := slices.Collect(maps.Keys(p.connections))
	p.mutex.Unlock()
	for _, connection := range remaining {
		connection.Abort()
	}
	return ctx.Err()
}
