package ledgerread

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

// AddRelayRoutes serves the members that relay through this node, and passes the rest to routes.
func (s *Service) AddRelayRoutes(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var serveRead func(context.Context, http.ResponseWriter, *http.Request) error
		switch {
		case request.URL.Path == relayedRecordPath:
			serveRead = s.serveRecord
		case request.URL.Path == relayedPrincipalsPath && s.Security.Identity != nil:
			serveRead = s.serveCurrentPrincipals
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

func (s *Service) serveRecord(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	var id ledger.TransactionID
	if err := id.UnmarshalText([]byte(request.URL.Query().Get("id"))); err != nil {
		return err
	}
	body, err := s.ReadRecord(ctx, id)
	if err == nil {
		_, _ = writer.Write(body) // The peer detects a truncated body.
	}
	return err
}

func (s *Service) serveCurrentPrincipals(ctx context.Context, writer http.ResponseWriter, request *http.Request) error {
	_, err := s.Replicas.WaitUntilCurrent(ctx)
	if err == nil {
		s.Security.ServePrincipals(writer, request)
	}
	return err
}

// queryRelay passes the peer that relays this node's writes to query, whose failure becomes cluster.ErrUnavailable.
func (s *Service) queryRelay(ctx context.Context, query func(relayID ledger.NodeID) error) error {
	relayID := s.Replicas.GetStatus().RelayID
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
func (s *Service) ReadRelayedRecord(ctx context.Context, id ledger.TransactionID) (body []byte, err error) {
	err = s.queryRelay(ctx, func(relayID ledger.NodeID) error {
		response, err := s.Peers.Transport.Get(ctx, relayID, relayedRecordPath+"?id="+id.String(), nil)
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
func (s *Service) SyncRelayedPrincipals(ctx context.Context) error {
	return s.queryRelay(ctx, func(relayID ledger.NodeID) error {
		return s.Security.FetchPrincipals(ctx, s.Peers.Transport, relayID, relayedPrincipalsPath)
	})
}
