package bench

import (
	"context"
	"crypto/tls"
	"net"
	"runtime"
	"sync"
)

// getHandshakeSlots returns the semaphore for the process's handshake computations. Real terminals have a processor
// each. Here, thousands of runnable handshakes would delay the connected terminals in the scheduler's queues.
var getHandshakeSlots = sync.OnceValue(func() chan struct{} {
	return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4))
})

// dialMutex admits one new dial at a time to the queue for the slots, which gives started handshakes priority.
var dialMutex sync.Mutex

// waitForHandshakeCapacity precedes a dial and its timeout. The delay counts in the request's wait, but must not
// expire the attempt: each retry would add a handshake, and the generator would never recover.
func waitForHandshakeCapacity() {
	dialMutex.Lock()
	defer dialMutex.Unlock()
	getHandshakeSlots() <- struct{}{}
	<-getHandshakeSlots()
}

// handshakeSocket holds a slot during the handshake, except while it reads.
type handshakeSocket struct {
	net.Conn
	// ctx is nil after the handshake.
	ctx       context.Context
	holdsSlot bool
}

// runHandshake closes connection if it fails.
func runHandshake(ctx context.Context, connection net.Conn, config *tls.Config) (net.Conn, error) {
	socket := &handshakeSocket{Conn: connection, ctx: ctx}
	secured := tls.Client(socket, config)
	err := socket.acquireSlot()
	if err == nil {
		err = secured.HandshakeContext(ctx)
	}
	socket.releaseSlot()
	socket.ctx = nil
	if err != nil {
		connection.Close()
		return nil, err
	}
	return tlsSocket{secured}, nil
}

func (s *handshakeSocket) acquireSlot() error {
	select {
	case getHandshakeSlots() <- struct{}{}:
		s.holdsSlot = true
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

func (s *handshakeSocket) releaseSlot() {
	if s.holdsSlot {
		s.holdsSlot = false
		<-getHandshakeSlots()
	}
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	s.releaseSlot()
	byteCount, err := s.Conn.Read(buffer)
	if err == nil && s.ctx != nil {
		err = s.acquireSlot()
	}
	return byteCount, err
}
