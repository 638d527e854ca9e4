package backupsource

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	backupFilePath       = "/backup/v1/file"
	backupCompletionPath = "/backup/v1/completion"
	// backupCompletionHeader carries the caller's completion, because peers send only GET requests.
	backupCompletionHeader = "Ledger-Backup-Completion"
	maxRelayedPageBytes    = 1 << 20
)

// AddPeerRoutes serves the other members' requests about backups, and passes the rest to routes.
func (s *Service) AddPeerRoutes(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case backupFilePath:
			s.serveRelayedFile(writer, request)
		case backupCompletionPath:
			// The peer detects a truncated body.
			_ = json.NewEncoder(writer).Encode(s.mergeEncodedCompletion([]byte(request.Header.Get(backupCompletionHeader))))
		default:
			routes.ServeHTTP(writer, request)
		}
	})
}

func (s *Service) serveRelayedFile(writer http.ResponseWriter, request *http.Request) {
	query := request.URL.Query()
	offset, err := strconv.ParseUint(query.Get("offset"), 10, 62)
	var page []byte
	if err == nil {
		page, err = s.readLeasedFile(query.Get("id"), int64(offset), maxRelayedPageBytes)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		http.NotFound(writer, request)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	default:
		_, _ = writer.Write(page) // The peer detects a truncated body.
	}
}

// getLeaseHolder returns the node ID that starts the ID of a lease or of its files, or 0.
func getLeaseHolder(id string) ledger.NodeID {
	text, _, _ := strings.Cut(id, "-")
	holderID, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0
	}
	return ledger.NodeID(holderID)
}

// relayFile reads a page from the node that has the lease, since a load balancer may send each request to another node.
func (s *Service) relayFile(ctx context.Context, holderID ledger.NodeID, id string, offset int64) ([]byte, error) {
	if !s.Peers.ContainsID(holderID) {
		return nil, fs.ErrNotExist
	}
	return s.requestFromPeer(ctx, holderID, fmt.Sprintf("%s?id=%s&offset=%d", backupFilePath, url.QueryEscape(id), offset), nil)
}

func (s *Service) requestFromPeer(ctx context.Context, peerID ledger.NodeID, path string, header http.Header) ([]byte, error) {
	response, err := s.Peers.Transport.Get(ctx, peerID, path, header)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", cluster.ErrUnavailable, err.Error())
	}
	defer response.Body.Close()
	switch content, err := io.ReadAll(io.LimitReader(response.Body, maxRelayedPageBytes)); {
	case response.StatusCode == http.StatusNotFound:
		return nil, fs.ErrNotExist
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("%w: node %d answered %d: %.200q", cluster.ErrUnavailable, peerID, response.StatusCode, content)
	case err != nil:
		return nil, fmt.Errorf("%w: read from node %d: %s", cluster.ErrUnavailable, peerID, err.Error())
	default:
		return content, nil
	}
}
