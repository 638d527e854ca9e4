package transport

import (
	"context"
	"io"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/host"
	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/ledger"
)

// A crashed process's streams close only after its memory is freed. So each
// inbound control stream is paired with an exit connection to the same peer,
// which that peer's kernel closes first.
//
// The dialer sends subscriptionByte after the activation. It then receives a stall notice
// of one byte whenever the peer's loop is late. Both pass below TLS, since their sender can run no cipher.
// A forged notice can only postpone an election, and the failure detector bounds that delay.
const (
	exitPath              = "/exit"
	subscriptionByte byte = 'S'
	// minStallNoticeInterval bounds the rate at which the Handler gets them.
	minStallNoticeInterval = time.Millisecond
	// exitRepeatDelay lets the peer's last messages arrive. They would otherwise
	// make it seem alive again.
	exitRepeatDelay = 2 * time.Millisecond
)

// watchPeerExit reports the end of peer's exit connection, unless ctx ends first.
func (t *Transport) watchPeerExit(ctx context.Context, peer *peerState) {
	connection, err := t.dialUpgraded(ctx, peer, exitPath)
	for err != nil && timing.SleepContext(ctx, minHandshakeTimeout) {
		connection, err = t.dialUpgraded(ctx, peer, exitPath)
	}
	if err != nil {
		return
	}
	defer connection.Close()
	socket := getSocket(connection.Conn).(*dialedSocket).Socket
	socket.Register(nil)
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if _, err := requestActivation(connection, peer, activation{kind: plainActivation}); err != nil {
		return
	}
	_, _ = socket.Write([]byte{subscriptionByte}) // The next read reports a failure.
	reactor.NewTask(reactor.Urgent, func(task *reactor.Task) {
		socket.SetReader(task)
		if t.deliverStallNotices(socket, peer.id); ctx.Err() == nil {
			t.options.Handler.HandleDisconnect(peer.id)
			t.options.Logger.Info("a peer closed its exit connection", "peer_id", peer.id)
		}
	}).Run()
	if timing.SleepContext(ctx, exitRepeatDelay) {
		t.options.Handler.HandleDisconnect(peer.id)
	}
}

// deliverStallNotices returns when socket has closed.
func (t *Transport) deliverStallNotices(socket io.Reader, peerID ledger.NodeID) {
	notices, limiter := make([]byte, 256), rate.Sometimes{Interval: minStallNoticeInterval}
	for {
		if _, err := socket.Read(notices); err != nil {
			return
		}
		limiter.Do(func() { t.options.Handler.HandleStallNotice(peerID) })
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
	if _, err := acceptUpgrade(connection, writer.Header()); err == nil && host.HoldUntilExit(socket) == nil {
		_ = writeAcknowledgement(connection, 0) // Without it, the peer closes the connection.
	}
}
