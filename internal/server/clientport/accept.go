package clientport

import (
	"bufio"
	"errors"
	"net"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
)

const acceptRetryInterval = 50 * time.Millisecond

// acceptWithRetries waits while the process is out of descriptors or buffers.
func (p *Port) acceptWithRetries(listener net.Listener) (net.Conn, error) {
	for {
		connection, err := listener.Accept()
		if !isResourceError(err) {
			return connection, err
		}
		p.logLimit.Do(func() { p.options.Logger.Warn("accept client connection failed, retrying", "error", err) })
		time.Sleep(acceptRetryInterval)
	}
}

func isResourceError(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOBUFS) || errors.Is(err, syscall.ENOMEM)
}

// admitConnection closes accepted and returns nil if the node has no room for it.
func (p *Port) admitConnection(accepted net.Conn) *Connection {
	c := &Connection{port: p, AcceptedAt: time.Now(), socket: socket{Socket: reactor.NewSocket(accepted)}}
	if c.Client = p.options.Admission.AdmitConnection(c.socket.Socket); c.Client == nil {
		p.logLimit.Do(func() {
			p.options.Logger.Warn("closing new client connections; raise memory_budget or the open-file limit", "max_connections", p.options.Admission.GetConnectionCount())
		})
		accepted.Close()
		return nil
	}
	c.socket.client, c.Conn = c.Client, &c.socket
	c.socket.Register(c.socket.handlePeerClose)
	if p.tlsConfig != nil {
		c.addTLS()
	}
	c.Input = bufio.NewReaderSize(c.Conn, InputBufferBytes)
	return c
}
