package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/testkit/sitenet"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// siteReadBufferBytes keeps the kernel from hiding megabytes of backlog in front of a limited path.
	siteReadBufferBytes = 128 << 10
	// A dial to a paused node hangs once its backlog is full. terminalDialTimeout frees the descriptors of the terminals that have given up.
	terminalDialTimeout = 500 * time.Millisecond
	acceptRetryDelay    = 10 * time.Millisecond
)

// Link is a TCP proxy for the connections that node From dials to node To. From is 0 for the terminals of a site.
type Link struct {
	From, To ledger.NodeID

	network       *Network
	listener      net.Listener
	targetAddress string
	acceptDone    chan struct{}
	connections   sync.WaitGroup
	// The site routes are nil inside a site. After its site route, each direction crosses one of ownPaths, which no other link shares.
	outboundSiteRoute, inboundSiteRoute sitenet.Route
	ownPaths                            [2]*sitenet.Path

	mutex sync.Mutex
	// healed is nil unless the link is cut, and is closed when the cut ends.
	healed chan struct{}
	// packetLoss applies to sockets, which holds both sockets of each connection.
	packetLoss float64
	sockets    map[*net.TCPConn]bool
	// generation is the context of the connections accepted since the last reset.
	generation       context.Context
	cancelGeneration context.CancelFunc
}

// startProxy requires network and targetAddress.
func (l *Link) startProxy(listenAddress string) (err error) {
	if l.listener, err = net.Listen("tcp", listenAddress); err != nil {
		return fmt.Errorf("start proxy for %s: %w", l.targetAddress, err)
	}
	l.acceptDone, l.sockets = make(chan struct{}), map[*net.TCPConn]bool{}
	l.ownPaths = [2]*sitenet.Path{sitenet.NewPath(rand.Uint64()), sitenet.NewPath(rand.Uint64())}
	l.generation, l.cancelGeneration = context.WithCancel(context.Background())
	go l.acceptConnections()
	return nil
}

func (l *Link) acceptConnections() {
	defer close(l.acceptDone)
	for {
		source, err := l.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			l.network.recordSocketError(err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		l.mutex.Lock()
		generation := l.generation
		l.mutex.Unlock()
		l.connections.Go(func() { l.proxyConnection(generation, source) })
	}
}

func (l *Link) proxyConnection(generation context.Context, source net.Conn) {
	ctx, cancel := context.WithCancel(generation)
	defer cancel()
	closeWhenDone := func(connection net.Conn) {
		socket := connection.(*net.TCPConn)
		if l.outboundSiteRoute != nil {
			_ = socket.SetReadBuffer(siteReadBufferBytes) // It fails only on a closed socket.
		}
		removeSocket := l.addSocket(socket)
		context.AfterFunc(ctx, func() {
			if removeSocket(); generation.Err() != nil {
				_ = socket.SetLinger(0) // Close then sends RST.
			}
			_ = connection.Close()
		})
	}
	closeWhenDone(source)
	if l.waitUntilHealed(ctx); !l.waitForHandshake(ctx) {
		return
	}
	var dialer net.Dialer
	if l.From == 0 {
		dialer.Timeout = terminalDialTimeout
	}
	target, err := dialer.DialContext(ctx, "tcp", l.targetAddress)
	if err != nil {
		l.network.recordSocketError(err)
		return
	}
	closeWhenDone(target)

	var group sync.WaitGroup
	for _, direction := range []*stream{
		l.newStream(source, target, l.outboundSiteRoute, l.ownPaths[0]), l.newStream(target, source, l.inboundSiteRoute, l.ownPaths[1]),
	} {
		group.Go(func() { direction.readSegments(ctx) })
		group.Go(func() {
			defer cancel()
			direction.writeSegments(ctx)
		})
	}
	group.Wait()
}

// waitForHandshake takes the round trip of TCP's handshake between sites. It returns false if ctx ends first.
func (l *Link) waitForHandshake(ctx context.Context) bool {
	for _, route := range []sitenet.Route{l.outboundSiteRoute, l.inboundSiteRoute} {
		if route != nil {
			arrivalAt, _ := route.SendSegment(getModelTime(), 0)
			timing.SleepContext(ctx, arrivalAt-getModelTime())
		}
	}
	return ctx.Err() == nil
}

// waitUntilHealed returns once the link is not cut, or ctx ends.
func (l *Link) waitUntilHealed(ctx context.Context) (wasCut bool) {
	l.mutex.Lock()
	healed := l.healed
	l.mutex.Unlock()
	if healed != nil {
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
	return healed != nil
}

func (l *Link) setCut(isCut bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case isCut && l.healed == nil:
		l.healed = make(chan struct{})
	case !isCut && l.healed != nil:
		close(l.healed)
		l.healed = nil
	}
}

func (l *Link) setDelay(delay, jitter time.Duration) {
	for _, path := range l.ownPaths {
		path.SetConditions(sitenet.Conditions{RoundTrip: 2 * delay, Jitter: jitter})
	}
}

func (l *Link) addDelay(delay, jitter time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := l.ownPaths[0].GetConditions()
	l.setDelay(current.RoundTrip/2+delay, current.Jitter+jitter)
}

func (l *Link) addSocket(socket *net.TCPConn) (removeSocket func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sockets[socket] = true; l.packetLoss > 0 {
		_ = dropPackets(socket, l.packetLoss) // setPacketLoss has reported the same error.
	}
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.sockets, socket)
	}
}

func (l *Link) setPacketLoss(share float64) (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.packetLoss = share
	for socket := range l.sockets {
		err = cmp.Or(err, dropPackets(socket, share))
	}
	return err
}

func (l *Link) resetConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cancelGeneration()
	l.generation, l.cancelGeneration = context.WithCancel(context.Background())
}

func (l *Link) closeProxy() {
	_ = l.listener.Close()
	<-l.acceptDone
	l.resetConnections()
	l.connections.Wait()
}
