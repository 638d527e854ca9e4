package node

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/server/admission"
	"hubbard.example/ledgerkv/ledger"
)

const (
	relayedRecordPath = "/record/v1"
	// relayedPrincipalsPath is principalsPath after a linearizable wait.
	relayedPrincipalsPath = "/current-principals/v1"
	// relayedReadTimeout bounds the relay's wait for entries that it has not yet applied.
	relayedReadTimeout = 5 * time.Second
)

// addRelayRoutes serves the members that relay through this node, and passes the rest to routes.
func (n *Node) addRelayRoutes(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var serveRead func(context.Context, http.ResponseWriter, *http.Request) error
		switch {
		case request.URL.Path == relayedRecordPath:
			serveRead = n.serveRecord
		case request.URL.Path == relayedPrincipalsPath && n.security.identity != nil:
			serveRead = n.serveCurrentPrincipals
		default:
			routes.ServeHTTP(writer, request)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), relayedReadTimeout)
		defer cancel()
		if err := serveRead(ctx, writer, request); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		}
	})
}

func (n *Node) serveRecord(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	var id ledger.TransactionID
	if err := id.UnmarshalText([]byte(request.URL.Query().Get("id"))); err != nil {
		return err
	}
	body, err := n.ledger.ReadRecord(ctx, id)
	if err == nil {
		_, _ = writer.Write(body) // The peer detects a truncated body.
	}
	return err
}

func (n *Node) serveCurrentPrincipals(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	_, err := n.waitUntilCurrent(ctx)
	if err == nil {
		n.security.servePrincipals(writer, request)
	}
	return err
}

// queryRelay passes the peer that relays this node's writes to query, whose failure becomes cluster.ErrUnavailable.
func (n *Node) queryRelay(ctx context.Context, query func(relayID ledger.NodeID) error) error {
	relayID := n.getReplicaStatus().RelayID
	if relayID == 0 {
		return fmt.Errorf("%w: it has no relay", cluster.ErrUnavailable)
	}
	var slot admission.Slot
	defer slot.Release()
	if err := slot.Acquire(ctx, admission.RemoteReaders, nil); err != nil {
		return err
	}
	if err := query(relayID); err != nil {
		return fmt.Errorf("%w: relay node %d: %s", cluster.ErrUnavailable, relayID, err.Error())
	}
	return nil
}

// ReadRelayedRecord implements service.LedgerBackend.
func (s *ledgerService) ReadRelayedRecord(ctx context.Context, id ledger.TransactionID) (body []byte, err error) {
	err = s.node.queryRelay(ctx, func(relayID ledger.NodeID) error {
		response, err := s.node.transport.Get(ctx, relayID, relayedRecordPath+"?id="+id.String(), nil)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if body, err = io.ReadAll(io.LimitReader(response.Body, ledger.MaxRecordBytes)); err != nil {
			return err
		}
		if actualID, _, err := ledger.DecodeRecordPrefix(body); response.StatusCode != http.StatusOK || err != nil || actualID != id {
			return fmt.Errorf("the response has status %d and lacks record %s", response.StatusCode, id)
		}
		return nil
	})
	return body, err
}

// SyncRelayedPrincipals implements service.LedgerBackend.
func (s *ledgerService) SyncRelayedPrincipals(ctx context.Context) error {
	return s.node.queryRelay(ctx, func(relayID ledger.NodeID) error {
		return s.node.security.fetchPrincipals(ctx, s.node.transport, relayID, relayedPrincipalsPath)
	})
}
