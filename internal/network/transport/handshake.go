package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/ledger"
)

// A stream is opened in two round trips:
//
//	dialer -> GET /stream/{channel} with the identity headers and Upgrade
//	dialer <- 101 Switching Protocols, with sessionsHeader unless the peer runs release 0.2.0
//	dialer -> an activation
//	dialer <- the first acknowledgement
//
// Only the second round trip replaces the previous stream. The dialer can thus
// use the first to test a path, and the abandoned requests that a paused peer
// finds in its accept queue have no effect.
const (
	upgradeProtocol = "ledgerkv-stream"
	sessionsHeader  = "Ledger-Peer-Sessions"
	sessionsVersion = "1"
)

// errNoResponse means that the TCP connection was accepted but the request was
// not answered in time, which is how a paused process behaves.
var errNoResponse = errors.New("connected but received no response")

func getStreamPath(channel linkmeter.Channel) string {
	return "/stream/" + channelProperties[channel].name
}

// dialPeer opens every outbound connection, until ctx ends. The net package sets TCP_NODELAY.
// The first write performs the TLS handshake, so a paused peer stalls there.
func (t *Transport) dialPeer(ctx context.Context, peer *peerState) (net.Conn, error) {
	dialer := net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 5}}
	socket, wasPathDown, err := connectRepeatedly(ctx, peer.getConnectInterval, func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", peer.address) })
	if err != nil {
		return nil, err
	}
	shortenRetransmissions(socket)
	dialed := &dialedSocket{Socket: reactor.NewSocket(socket), wasPathDown: wasPathDown}
	if t.options.Identity == nil {
		return dialed, nil
	}
	return securedConnection{dialed.addTLS(t.options.Identity, peer.id)}, nil
}

// securedConnection is a dialled TLS connection whose Close never blocks.
type securedConnection struct{ *tls.Conn }

func (c securedConnection) Close() error {
	return c.NetConn().Close()
}

// upgradedConnection has completed the first round trip.
type upgradedConnection struct {
	net.Conn
	peerInstanceID string
	peerBuild      cluster.Build
	peerMinVersion ledger.ClusterVersion
	hasSessions    bool
}

// dialUpgraded connects to peer and performs the first round trip.
func (t *Transport) dialUpgraded(ctx context.Context, peer *peerState, path string) (_ upgradedConnection, err error) {
	timeoutCount := peer.handshakeTimeoutCount.Load()
	ctx, cancel := context.WithTimeout(ctx, peer.getTimeouts().handshake)
	defer cancel()
	defer func() {
		// Handshakes that time out together count once.
		if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			peer.handshakeTimeoutCount.CompareAndSwap(timeoutCount, min(timeoutCount+1, maxHandshakeDoublings))
		}
	}()
	request, err := t.newRequest(ctx, peer, path, http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgradeProtocol}})
	if err != nil {
		return upgradedConnection{}, err
	}
	connection, err := t.dialPeer(ctx, peer)
	if err != nil {
		return upgradedConnection{}, err
	}
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	header, err := t.requestUpgrade(peer.id, connection, request)
	if !stop() {
		err = fmt.Errorf("%w: %w", errNoResponse, ctx.Err())
	}
	if err != nil {
		connection.Close()
		if errors.Is(err, errNotAdmitted) && path == getStreamPath(linkmeter.Control) {
			t.sendMemberChain(peer)
		}
		return upgradedConnection{}, err
	}
	return upgradedConnection{
		Conn: connection, peerInstanceID: header.Get(instanceHeader), peerBuild: parseBuildHeaders(header), peerMinVersion: parseVersionHeader(header, minClusterVersionHeader),
		hasSessions: header.Get(sessionsHeader) == sessionsVersion && !t.options.usesLegacyFraming,
	}, nil
}

func (t *Transport) requestUpgrade(peerID ledger.NodeID, connection net.Conn, request *http.Request) (http.Header, error) {
	if err := request.Write(connection); errors.Is(err, pki.ErrUntrustedPeer) {
		return nil, fmt.Errorf("%w: %w", ErrIdentityMismatch, err)
	} else if err != nil {
		return nil, fmt.Errorf("write upgrade request: %w", err)
	}
	// The peer sends nothing more before activation, so the buffer can be dropped.
	response, err := http.ReadResponse(bufio.NewReader(io.LimitReader(connection, maxHeaderBytes)), request)
	if err != nil {
		return nil, fmt.Errorf("read upgrade response: %w", err)
	}
	if err := t.checkResponse(peerID, response); err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		return nil, fmt.Errorf("upgrade response has HTTP status %d, expected %d", response.StatusCode, http.StatusSwitchingProtocols)
	}
	return response.Header, nil
}

// acceptUpgrade answers the upgrade request on a hijacked connection and waits for the activation.
func acceptUpgrade(connection net.Conn, header http.Header) (activation, error) {
	if err := connection.SetDeadline(time.Now().Add(serverTimeout)); err != nil {
		return activation{}, err
	}
	response := bytes.NewBufferString("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + upgradeProtocol + "\r\n")
	_ = header.Write(response) // A write to a buffer cannot fail.
	if _, err := connection.Write(append(response.Bytes(), "\r\n"...)); err != nil {
		return activation{}, err
	}
	requested, err := readActivation(connection)
	if err != nil {
		return activation{}, err
	}
	return requested, connection.SetDeadline(time.Time{})
}
