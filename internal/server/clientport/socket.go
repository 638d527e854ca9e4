package clientport

import (
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/server/admission"
)

// halfCloseTimeout is how long a request continues, without sending anything, after its client has
// closed the connection. A client that closed only its sending side looks the same, and still reads.
const halfCloseTimeout = 250 * time.Millisecond

// socket is an admitted connection, below TLS.
type socket struct {
	*reactor.Socket
	client *admission.Client
	// writeSequence is odd during a write.
	writeSequence atomic.Uint64
	// isPeerClosed is set once the client has closed at least its sending side.
	isPeerClosed atomic.Bool
}

// Write reports its progress while the client holds memory.
func (s *socket) Write(data []byte) (sentBytes int, err error) {
	s.writeSequence.Add(1)
	defer s.writeSequence.Add(1)
	if !s.client.HoldsMemory() {
		return s.Socket.Write(data)
	}
	defer s.client.FinishTransfer(admission.Sending)
	for sentBytes < len(data) && err == nil {
		s.client.StartTransfer(admission.Sending)
		var count int
		count, err = s.Socket.Write(data[sentBytes:min(sentBytes+admission.TransferBytes, len(data))])
		sentBytes += count
	}
	return sentBytes, err
}

// handlePeerClose cancels the client once the node has stopped sending to it.
func (s *socket) handlePeerClose(isReset bool) {
	s.isPeerClosed.Store(true)
	if isReset {
		go s.client.Cancel() // It waits while the replica is being closed, and the poller must not.
		return
	}
	sequence := s.writeSequence.Load()
	time.AfterFunc(halfCloseTimeout, func() {
		if current := s.writeSequence.Load(); current == sequence && current%2 == 0 {
			s.client.Cancel()
		} else {
			s.handlePeerClose(false)
		}
	})
}

func (s *socket) Close() error {
	defer s.client.Close()
	return s.Socket.Close()
}
