// Package transport carries all node-to-node traffic over the peer port.
//
// The port is an HTTP server. Each node dials each peer once per channel and
// upgrades the connection to a stream, which carries messages in one direction
// and acknowledgements in the other. Any other request goes to Options.Routes.
// The messages belong to a session, which continues on the next stream if one ends.
//
// Invariant: the messages that a node receives from one peer on one stream type are a
// subsequence of those sent, never duplicated or reordered. A message that Send
// accepted is lost only when its session ends, and it reaches no later process of the peer.
package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/linkmeter"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/network/session"
	"hubbard.example/ledgerkv/ledger"
)

// MaxMessageBytes is the size of the largest message on the data channel.
const MaxMessageBytes = 32 << 20

const (
	// flushTimeout bounds how long Close writes out queued messages.
	flushTimeout = 100 * time.Millisecond
	// logInterval is the minimum time between two log records of a recurring failure.
	logInterval = 10 * time.Second
	// maxHeaderBytes bounds the header of a request or response.
	maxHeaderBytes = 16 << 10
	// serverTimeout bounds reading a request, and the idle time between requests.
	serverTimeout = 5 * time.Second
)

var channelProperties = [linkmeter.ChannelCount]struct {
	// name is part of the peer protocol.
	name            string
	maxQueuedBytes  int
	readBufferBytes int
}{
	linkmeter.Control: {name: "control", maxQueuedBytes: 1 << 20, readBufferBytes: 4 << 10},
	linkmeter.Data:    {name: "data", maxQueuedBytes: 64 << 20, readBufferBytes: 64 << 10},
}

// getMaxMessageBytes returns the size of the largest message that channel carries.
func getMaxMessageBytes(channel linkmeter.Channel) int {
	return min(MaxMessageBytes, channelProperties[channel].maxQueuedBytes-session.QueueEntryOverheadBytes)
}

// Handler receives messages and connection events. Its methods are called
// concurrently, possibly before Start returns, and never after Close returns.
type Handler interface {
	// HandleMessage takes ownership of message. Calls for one peer and channel are
	// sequential. They run in a reactor.Task, so blocking delays other work for some
	// milliseconds, and then applies backpressure to that channel only.
	HandleMessage(from ledger.NodeID, message []byte)
	// HandleConnect reports that a data stream to or from peer was
	// established. Earlier messages may have been lost.
	HandleConnect(peer ledger.NodeID)
	// HandleDisconnect reports that the current control stream from peer, or
	// its exit connection, was closed or reset, which usually means that its process
	// has exited. One exit may be reported several times.
	HandleDisconnect(peer ledger.NodeID)
	// HandleStallNotice reports that peer's process runs although its loop is late. It is not authenticated.
	HandleStallNotice(peer ledger.NodeID)
}

// Options configures a Transport.
type Options struct {
	NodeID   ledger.NodeID
	LedgerID string
	// GenesisHash covers the parameters that all members must share.
	GenesisHash ledger.Hash
	MinVersion  cluster.MinClusterVersion
	// Listener is the peer port. The Transport closes it.
	Listener net.Listener
	// Identity gives both directions mutual TLS. It is nil in an insecure cluster.
	Identity *pki.Identity
	// Chains, unless nil, lets a member that a peer does not know show its key.
	Chains MemberChains
	// Peers applies until SetPeers.
	Peers Peers
	// OnRemoved, unless nil, is called whenever a peer refuses this node as retired.
	OnRemoved func()
	Handler   Handler
	// Routes serves the peers' Get requests, after the identity check. It may be nil.
	Routes http.Handler
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	// usesLegacyFraming lets a test run the streams of release 0.2.0.
	usesLegacyFraming bool
}

// Transport is one node's end of the connections to all of its peers. Its
// methods are safe for concurrent use.
type Transport struct {
	options Options
	// instanceID is random per Start. It tells peers that this node restarted.
	instanceID string
	// peers is replaced while closeMutex is held.
	peers  atomic.Pointer[peerTable]
	server *http.Server

	unknownPeerLog, memberChainLog rate.Sometimes
	// memberChainMutex lets one history be verified at a time.
	memberChainMutex sync.Mutex

	// ctx is cancelled by Close, while it holds closeMutex.
	ctx        context.Context
	cancel     context.CancelFunc
	closeMutex sync.Mutex
	goroutines sync.WaitGroup
}

// Start serves options.Listener and dials every peer in the background.
func Start(options Options) *Transport {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	if options.Routes == nil {
		options.Routes = http.NotFoundHandler()
	}
	t := &Transport{
		options:        options,
		instanceID:     rand.Text(),
		memberChainLog: rate.Sometimes{Interval: logInterval},
		unknownPeerLog: rate.Sometimes{Interval: logInterval},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.server = &http.Server{
		Handler:        http.HandlerFunc(t.serveRequest),
		ReadTimeout:    serverTimeout,
		WriteTimeout:   inactivityTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       log.New(&serverLog{logger: options.Logger, limiter: rate.Sometimes{Interval: logInterval}}, "", 0),
		ConnContext:    addConnectionToContext,
		BaseContext:    func(net.Listener) context.Context { return t.ctx },
	}
	t.peers.Store(&peerTable{})
	t.SetPeers(options.Peers)
	listener := &peerListener{Listener: options.Listener, identity: options.Identity}
	t.goroutines.Go(func() {
		if err := t.server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Error("peer port stopped accepting connections", "error", err)
		}
	})
	return t
}

// Send queues message for peer and takes ownership of it: nobody may modify it
// afterwards, but it may be passed to Send again. Send never blocks. It returns
// false if it dropped message because the stream type's channel has no session, its
// queue is full, or message exceeds its limit.
func (t *Transport) Send(peer ledger.NodeID, streamType cluster.StreamType, message []byte) bool {
	return t.SendParts(peer, streamType, message, nil)
}

// SendParts is Send for the concatenation of head and tail. Messages can thus share a tail without a copy.
func (t *Transport) SendParts(peer ledger.NodeID, streamType cluster.StreamType, head, tail []byte) bool {
	state := t.getPeer(peer)
	return state != nil && state.links[linkmeter.SelectChannel(streamType)].sendMessage(streamType, session.Message{Head: head, Tail: tail})
}

// IsConnected reports whether both channels have a stream to peer. A paused or
// cut-off peer counts as connected until the session's timeout.
func (t *Transport) IsConnected(peer ledger.NodeID) bool {
	state := t.getPeer(peer)
	return state != nil && state.links[linkmeter.Control].isConnected() && state.links[linkmeter.Data].isConnected()
}

// ResetDataStream ends the data channel's session with peer, and so loses its undelivered messages.
func (t *Transport) ResetDataStream(peer ledger.NodeID) {
	if state := t.getPeer(peer); state != nil {
		state.links[linkmeter.Data].discardQueue()
	}
}

// Close writes out queued messages for at most 100 ms, closes every connection
// and waits for running Handler and Routes calls. The caller must therefore
// unblock a Handler that applies backpressure.
func (t *Transport) Close() error {
	ctx, cancel := context.WithTimeout(t.ctx, flushTimeout)
	defer cancel()
	var flushes sync.WaitGroup
	for _, peer := range t.peers.Load().states {
		for _, link := range peer.links {
			flushes.Go(func() { link.flushAndStop(ctx) })
		}
	}
	flushes.Wait()

	t.closeMutex.Lock()
	t.cancel()
	t.closeMutex.Unlock()
	err := t.server.Close()
	for _, peer := range t.peers.Load().states {
		peer.client.CloseIdleConnections()
	}
	t.goroutines.Wait()
	if err != nil {
		return fmt.Errorf("close peer port %s: %w", t.options.Listener.Addr(), err)
	}
	return nil
}

// beginRequest makes Close wait for the caller's t.goroutines.Done. It returns
// false if Close no longer waits.
func (t *Transport) beginRequest() bool {
	t.closeMutex.Lock()
	defer t.closeMutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.goroutines.Add(1)
	return true
}

func (t *Transport) serveRequest(writer http.ResponseWriter, request *http.Request) {
	if !t.beginRequest() {
		panic(http.ErrAbortHandler)
	}
	defer t.goroutines.Done()

	writer.Header().Set(instanceHeader, t.instanceID)
	senderID, err := t.identifySender(request.Header)
	if err == nil && request.URL.Path == memberChainPath {
		t.serveMemberChain(writer, request, senderID)
		return
	}
	if err == nil {
		err = t.checkSenderCertificate(request, senderID)
	}
	var peer *peerState
	if err == nil {
		peer, err = t.admitSender(senderID, request.URL.Path)
	}
	if err == nil {
		err = t.negotiateVersion(senderID, request.Header)
	}
	if err != nil {
		t.refuseRequest(writer, request, t.getPeer(senderID), err)
		return
	}
	t.setVersionHeaders(writer.Header())
	markIdentified(request.Context())
	for _, receiver := range peer.receivers {
		if request.URL.Path == getStreamPath(receiver.channel) {
			receiver.serveStream(writer, request)
			return
		}
	}
	if request.URL.Path == exitPath {
		t.serveExitConnection(writer, request)
		return
	}
	t.options.Routes.ServeHTTP(deadlineWriter{writer}, request)
}

// sendSignal leaves one pending notification in a channel of capacity 1.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
