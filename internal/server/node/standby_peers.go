package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/ledger"
)

// The nodes of a standby exchange no data on their peer ports. They listen there and probe each other with the addresses and
// certificates that they will use as members, so that a blocked port shows before a promotion. A probe is one line and its echo.
const (
	peerProbeTimeout  = 2 * time.Second
	peerProbeInterval = 5 * time.Second
	// peerRetryInterval replaces peerProbeInterval after a failure.
	peerRetryInterval   = time.Second
	maxProbeConnections = 64
)

func (s *standbyNode) formatProbe(receiverID ledger.NodeID) []byte {
	return fmt.Appendf(nil, "ledgerkv-standby %s %d\n", s.settings.Successor.LedgerID, receiverID)
}

func readProbe(connection net.Conn, expected []byte) error {
	actual := make([]byte, len(expected))
	if _, err := io.ReadFull(connection, actual); err != nil {
		return err
	} else if !slices.Equal(actual, expected) {
		return fmt.Errorf("received %q, expected %q", actual, expected)
	}
	return nil
}

func (s *standbyNode) listenForProbes(ctx context.Context) (net.Listener, error) {
	member, _ := s.config.GetMember(s.config.NodeID)
	return new(net.ListenConfig).Listen(ctx, "tcp", cmp.Or(s.options.PeerListenAddress, member.PeerAddress))
}

// answerProbes keeps the peer port open until ctx ends. listener is nil if that has failed so far. The node follows its cluster regardless.
func (s *standbyNode) answerProbes(ctx context.Context, listener net.Listener) {
	for ; listener == nil; listener, _ = s.listenForProbes(ctx) { // The node has logged the first failure, and its siblings report the port.
		if !timing.SleepContext(ctx, peerRetryInterval) {
			return
		}
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() {
		<-ctx.Done()
		listener.Close()
	})
	var limit pki.AdmissionLimit
	for probe := s.formatProbe(s.config.NodeID); ctx.Err() == nil; {
		socket, err := listener.Accept()
		if err != nil {
			timing.SleepContext(ctx, peerRetryInterval)
			continue
		}
		accepted := limit.AdmitConnection(socket, maxProbeConnections)
		workers.Go(func() {
			defer func() { _ = accepted.Close() }() // The probe is complete or has failed by then.
			defer context.AfterFunc(ctx, func() { socket.Close() })()
			connection := net.Conn(accepted)
			if s.security.Identity != nil {
				connection = tls.Server(accepted, s.security.Identity.NewPeerPortConfig())
			}
			if socket.SetDeadline(time.Now().Add(peerProbeTimeout)) == nil && readProbe(connection, probe) == nil {
				_, _ = connection.Write(probe) // The sender reports a failure.
			}
		})
	}
}

func (s *standbyNode) probePeer(ctx context.Context, id ledger.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, peerProbeTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", s.peers.GetPeers().Addresses[id])
	if err != nil {
		return err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	connection, probe := socket, s.formatProbe(id)
	if s.security.Identity != nil {
		connection = tls.Client(socket, s.security.Identity.NewPeerDialConfig(id))
	}
	if _, err = connection.Write(probe); err == nil {
		err = readProbe(connection, probe)
	}
	return cmp.Or(ctx.Err(), err)
}

// probePeers returns the failure for each sibling whose peer port does not answer.
func (s *standbyNode) probePeers(ctx context.Context) map[ledger.NodeID]string {
	failures := map[ledger.NodeID]string{}
	var mutex sync.Mutex
	var probes sync.WaitGroup
	for _, id := range s.settings.Successor.GetMemberIDs() {
		if id == s.config.NodeID {
			continue
		}
		probes.Go(func() {
			if err := s.probePeer(ctx, id); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				failures[id] = err.Error()
			}
		})
	}
	probes.Wait()
	return failures
}

// monitorPeers keeps s.peerFailures current until ctx ends. It omits a sibling that is down, so that the
// list is never outdated by a start: a node opens its peer port before its client port.
func (s *standbyNode) monitorPeers(ctx context.Context) {
	for interval := time.Duration(0); timing.SleepContext(ctx, interval); {
		failures := s.probePeers(ctx)
		if interval = peerProbeInterval; len(failures) > 0 {
			interval = peerRetryInterval
		}
		for id := range failures {
			member, _ := s.config.GetMember(id)
			socket, err := (&net.Dialer{Timeout: peerProbeTimeout}).DialContext(ctx, "tcp", member.ClientAddress)
			if err != nil || errors.Join(socket.Close(), s.probePeer(ctx, id)) == nil {
				delete(failures, id)
			}
		}
		s.peerFailures.Store(&failures)
	}
}
