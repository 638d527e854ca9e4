package transport

import (
	"context"
	"net/http"
	"time"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/network/pki"
)

// A crashed process's streams close only after its memory is freed. So each
// inbound control stream is paired with an exit connection to the same peer,
// which carries nothing and which that peer's kernel closes first.
const (
	exitPath = "/exit"
	// exitRepeatDelay lets the peer's last messages arrive. They would otherwise
	// make it seem alive again.
	exitRepeatDelay = 2 * time.Millisecond
)

// watchPeerExit reports the end of peer's exit connection, unless ctx ends first.
func (t *Transport) watchPeerExit(ctx context.Context, peer *peerState) {
	connection, err := t.dialUpgraded(ctx, peer, exitPath)
	for err != nil && timing.SleepContext(ctx, handshakeTimeout) {
		connection, err = t.dialUpgraded(ctx, peer, exitPath)
	}
	if err != nil {
		return
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if requestActivation(connection) != nil {
		return
	}
	if _, _ = connection.Read(make([]byte, 1)); ctx.Err() == nil {
		t.options.Handler.HandleDisconnect(peer.id)
		t.options.Logger.Info("a peer closed its exit connection", "peer_id", peer.id)
	}
	if timing.SleepContext(ctx, exitRepeatDelay) {
		t.options.Handler.HandleDisconnect(peer.id)
	}
}

// serveExitConnection acknowledges the activation only if the socket is held.
func (t *Transport) serveExitConnection(writer http.ResponseWriter, request *http.Request) {
	socket := request.Context().Value(acceptedConnectionKey{}).(*pki.LimitedConnection).Conn
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	// Closing a TLS connection would tell the peer.
	defer getSocket(connection).Close()
	if acceptUpgrade(connection, writer.Header()) == nil && host.HoldUntilExit(socket) == nil {
		_ = writeAcknowledgement(connection, 0) // Without it, the peer closes the connection.
	}
}
