package localcluster

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

// One direction of a connection buffers at most maxQueuedSegments reads of
// segmentBytes each; beyond that, TCP flow control stops the sender.
const (
	segmentBytes      = 64 << 10
	maxQueuedSegments = 1024
)

// Link is a TCP proxy for the connections that node From dials to node To.
type Link struct {
	From, To ledger.NodeID

	listener      net.Listener
	targetAddress string
	acceptDone    chan struct{}
	connections   sync.WaitGroup

	mutex sync.Mutex
	// healed is nil unless the link is cut, and is closed when the cut ends.
	healed        chan struct{}
	delay, jitter time.Duration
	// packetLoss applies to sockets, which holds both sockets of each connection.
	packetLoss float64
	sockets    map[*net.TCPConn]bool
	// generation is the context of the connections accepted since the last reset.
	generation       context.Context
	cancelGeneration context.CancelFunc
}

// segment is the result of one read. Empty data marks the end of the stream.
type segment struct {
	data         []byte
	deliveryTime time.Time
}

func startLink(listenAddress, targetAddress string) (*Link, error) {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return nil, fmt.Errorf("start proxy for %s: %w", targetAddress, err)
	}
	link := &Link{listener: listener, targetAddress: targetAddress, acceptDone: make(chan struct{}), sockets: map[*net.TCPConn]bool{}}
	link.generation, link.cancelGeneration = context.WithCancel(context.Background())
	go link.acceptConnections()
	return link, nil
}

func (l *Link) acceptConnections() {
	defer close(l.acceptDone)
	for {
		source, err := l.listener.Accept()
		if err != nil {
			return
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
		removeSocket := l.addSocket(socket)
		context.AfterFunc(ctx, func() {
			if removeSocket(); generation.Err() != nil {
				_ = socket.SetLinger(0) // Close then sends RST.
			}
			_ = connection.Close()
		})
	}
	closeWhenDone(source)
	if !l.waitForDelivery(ctx, time.Time{}) {
		return
	}
	target, err := new(net.Dialer).DialContext(ctx, "tcp", l.targetAddress)
	if err != nil {
		return
	}
	closeWhenDone(target)

	var group sync.WaitGroup
	for _, direction := range [][2]net.Conn{{source, target}, {target, source}} {
		segments := make(chan segment, maxQueuedSegments)
		group.Go(func() { l.readSegments(ctx, direction[0], segments) })
		group.Go(func() {
			defer cancel()
			l.writeSegments(ctx, direction[1], segments)
		})
	}
	group.Wait()
}

func (l *Link) readSegments(ctx context.Context, source net.Conn, segments chan<- segment) {
	defer close(segments)
	buffer := make([]byte, segmentBytes)
	for {
		byteCount, err := source.Read(buffer)
		select {
		case segments <- segment{data: bytes.Clone(buffer[:byteCount]), deliveryTime: l.drawDeliveryTime()}:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}

func (l *Link) writeSegments(ctx context.Context, target net.Conn, segments <-chan segment) {
	for next := range segments {
		if !l.waitForDelivery(ctx, next.deliveryTime) {
			return
		}
		if _, err := target.Write(next.data); err != nil {
			return
		}
	}
}

func (l *Link) drawDeliveryTime() time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Now().Add(l.delay + rand.N(l.jitter+1))
}

// waitForDelivery waits until deliveryTime and then until the link is not cut.
// It returns false if ctx ends first.
func (l *Link) waitForDelivery(ctx context.Context, deliveryTime time.Time) bool {
	if remaining := time.Until(deliveryTime); remaining > 0 {
		timing.SleepContext(ctx, remaining)
	}
	l.mutex.Lock()
	healed := l.healed
	l.mutex.Unlock()
	if healed != nil {
		select {
		case <-healed:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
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
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.delay, l.jitter = delay, max(jitter, 0)
}

func (l *Link) addDelay(delay, jitter time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.delay, l.jitter = l.delay+delay, l.jitter+jitter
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
