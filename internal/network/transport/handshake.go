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
	"os"
	"time"

	"hubbard.example/ledgerkv/internal/base/reactor"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/ledger"
)

// A stream is opened in two round trips:
//
//	dialer -> GET /stream/{stream type} with the identity headers and Upgrade
//	dialer <- 101 Switching Protocols
//	dialer -> activationByte
//	dialer <- the first acknowledgement
//
// Only the second round trip replaces the previous stream. The dialer can thus
// use the first to test a path, and the abandoned requests that a paused peer
// finds in its accept queue have no effect.
const (
	upgradeProtocol      = "ledgerkv-stream"
	activationByte  byte = 'A'

	// handshakeTimeout bounds each of the dialer's two steps, unless the last handshake was slow.
	handshakeTimeout = time.Second
)

// errNoResponse means that the TCP connection was accepted but the request was
// not answered in time, which is how a paused process behaves.
var errNoResponse = errors.New("connected but received no response")

func getStreamPath(streamType cluster.StreamType) string {
	return "/stream/" + streamType.String()
}

// dialPeer opens every outbound connection. The net package sets TCP_NODELAY.
// The first write performs the TLS handshake, so a paused peer stalls there.
func (t *Transport) dialPeer(ctx context.Context, peer *peerState) (net.Conn, error) {
	return t.dialWithLimits(ctx, peer, peer.getDialLimits())
}

func (t *Transport) dialWithLimits(ctx context.Context, peer *peerState, limits dialLimits) (net.Conn, error) {
	dialer := net.Dialer{
		Timeout:         limits.timeout,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 5},
	}
	socket, wasPathDown, err := connectRepeatedly(ctx, limits.connectInterval, func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", peer.address) })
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
}

// dialUpgraded connects to peer and performs the first round trip.
func (t *Transport) dialUpgraded(ctx context.Context, peer *peerState, path string) (upgradedConnection, error) {
	connection, err := t.upgradeWithLimits(ctx, peer, path, peer.getDialLimits())
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) {
		t.measureHandshake(peer, path)
	}
	return connection, err
}

func (t *Transport) upgradeWithLimits(ctx context.Context, peer *peerState, path string, limits dialLimits) (upgradedConnection, error) {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(ctx, limits.timeout)
	defer cancel()
	request, err := t.newRequest(ctx, peer, path, http.Header{"Connection": {"Upgrade"}, "Upgrade": {upgradeProtocol}})
	if err != nil {
		return upgradedConnection{}, err
	}
	connection, err := t.dialWithLimits(ctx, peer, limits)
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
		return upgradedConnection{}, err
	}
	peer.handshakeDuration.Store(min(peer.handshakeDuration.Load(), int64(time.Since(startedAt))))
	return upgradedConnection{connection, header.Get(instanceHeader), parseBuildHeaders(header), parseVersionHeader(header, minClusterVersionHeader)}, nil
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

// requestActivation performs the second round trip.
func requestActivation(connection net.Conn, peer *peerState) error {
	if err := connection.SetDeadline(time.Now().Add(peer.getDialLimits().timeout)); err != nil {
		return err
	}
	sentAt := time.Now()
	if _, err := connection.Write([]byte{activationByte}); err != nil {
		return err
	}
	if _, err := readAcknowledgement(connection); err != nil {
		return err
	}
	peer.mutex.Lock()
	peer.meter.RecordHandshake(sentAt, time.Now())
	peer.mutex.Unlock()
	return connection.SetDeadline(time.Time{})
}

// acceptUpgrade answers the upgrade request on a hijacked connection and waits
// for activationByte.
func acceptUpgrade(connection net.Conn, header http.Header) error {
	if err := connection.SetDeadline(time.Now().Add(serverTimeout)); err != nil {
		return err
	}
	response := bytes.NewBufferString("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + upgradeProtocol + "\r\n")
	_ = header.Write(response) // A write to a buffer cannot fail.
	if _, err := connection.Write(append(response.Bytes(), "\r\n"...)); err != nil {
		return err
	}
	var received [1]byte
	if _, err := io.ReadFull(connection, received[:]); err != nil {
		return err
	}
	if received[0] != activationByte {
		return fmt.Errorf("activation byte is %#x, expected %#x", received[0], activationByte)
	}
	return connection.SetDeadline(time.Time{})
}
