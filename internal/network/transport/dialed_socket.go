package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/ledger"
)

const writeBufferBytes = 64 << 10

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

// dialedSocket is an outbound connection, below TLS.
type dialedSocket struct {
	*reactor.Socket
	// wasPathDown is that of connectRepeatedly.
	wasPathDown bool
	// mutex is needed because a read of TLS can write an alert.
	mutex sync.Mutex
	// output is set during writeCoalesced.
	output *bufio.Writer
	// onClose is set by addTLS.
	onClose func()
}

// addTLS returns a connection to member id that ends when that member's certificate is no longer trusted.
func (s *dialedSocket) addTLS(identity *pki.Identity, id ledger.NodeID) *tls.Conn {
	lifetime, endLifetime := context.WithCancel(context.Background())
	s.onClose = endLifetime
	return tls.Client(s, identity.CloseWhenUntrusted(identity.NewPeerDialConfig(id), s, lifetime.Done()))
}

func (s *dialedSocket) Close() error {
	if s.onClose != nil {
		s.onClose()
	}
	return s.Socket.Close()
}

func (s *dialedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output != nil {
		return s.output.Write(data)
	}
	return s.Socket.Write(data)
}

// replaceOutput flushes the previous output.
func (s *dialedSocket) replaceOutput(output *bufio.Writer) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.output != nil {
		err = s.output.Flush()
	}
	s.output = output
	return err
}

// writeCoalesced buffers above TLS, so that messages share a record, and below, so that records share a system call.
func writeCoalesced(connection net.Conn, writeMessages func(*bufio.Writer) error) error {
	socket := getSocket(connection).(*dialedSocket)
	if connection == socket {
		return writeBuffered(socket, writeMessages)
	}
	return writeBuffered(socket.Socket, func(records *bufio.Writer) error {
		return errors.Join(socket.replaceOutput(records), writeBuffered(connection, writeMessages), socket.replaceOutput(nil))
	})
}

// writeBuffered lends write a buffer, which write flushes.
func writeBuffered(connection net.Conn, write func(*bufio.Writer) error) error {
	output := writeBuffers.Get().(*bufio.Writer)
	defer writeBuffers.Put(output)
	defer output.Reset(nil)
	output.Reset(connection)
	return write(output)
}
