package pki

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"

	"hubbard.example/ledgerkv/ledger"
)

// ProbePeer makes a TLS handshake with member id at its peer address, and sends no request.
// The error is ErrUntrustedPeer if either end refuses the other's certificate.
func (i *Identity) ProbePeer(ctx context.Context, id ledger.NodeID, address string) error {
	connection, err := (&tls.Dialer{Config: i.NewPeerDialConfig(id)}).DialContext(ctx, "tcp", address)
	if err == nil {
		defer connection.Close()
		defer context.AfterFunc(ctx, func() { connection.Close() })()
		// In TLS 1.3, a server's refusal follows the client's handshake. The read reports it, also if the write fails.
		_ = connection.(*tls.Conn).CloseWrite()
		if _, err = connection.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) {
			return nil
		}
	}
	// crypto/tls exports no type for a received alert.
	if alert, found := errors.AsType[*net.OpError](err); found && alert.Op == "remote error" {
		err = fmt.Errorf("%w: %w", ErrUntrustedPeer, err)
	}
	return fmt.Errorf("handshake with node %d at %s: %w", id, address, err)
}
