package catchup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	maxInventoryBytes = 64 << 20
	maxReasonBytes    = 512
	// maxTimedReadBytes keeps a slow link from counting as a stall: one Read of a chunked body waits until its buffer is full.
	maxTimedReadBytes = 32 << 10
)

// Client is the Peer at the other end of a NewHandler.
type Client struct {
	PeerID ledger.NodeID
	// Get sends a GET request, as transport.Transport.Get does.
	Get func(ctx context.Context, peerID ledger.NodeID, path string, header http.Header) (*http.Response, error)
	// StallTimeout bounds the wait for a response and for each read of its body.
	StallTimeout time.Duration
}

func (c Client) String() string {
	return fmt.Sprintf("node %d", c.PeerID)
}

// GetInventory implements Peer.
func (c Client) GetInventory(ctx context.Context, receiverID ledger.NodeID) (Inventory, error) {
	stream, err := c.openStream(ctx, fmt.Sprintf("%s?receiver=%d", inventoryPath, receiverID))
	if err != nil {
		return Inventory{}, err
	}
	defer stream.Close()
	encoding, err := io.ReadAll(http.MaxBytesReader(nil, stream, maxInventoryBytes))
	if err != nil {
		return Inventory{}, fmt.Errorf("read an inventory of at most %d bytes: %w", maxInventoryBytes, err)
	}
	inventory, err := parseInventory(encoding)
	for index := range inventory.BaseFiles {
		inventory.BaseFiles[index].peerID = c.PeerID
	}
	return inventory, err
}

// ReleaseLease implements Peer.
func (c Client) ReleaseLease(ctx context.Context, receiverID ledger.NodeID) error {
	stream, err := c.openStream(ctx, fmt.Sprintf("%s?receiver=%d", releasePath, receiverID))
	if err != nil {
		return err
	}
	return stream.Close()
}

// OpenSnapshotFile implements Peer.
func (c Client) OpenSnapshotFile(ctx context.Context, receiverID ledger.NodeID, name string, offset int64) (io.ReadCloser, error) {
	return c.openStream(ctx, filePath+formatFileQuery(receiverID, name, offset))
}

func formatFileQuery(receiverID ledger.NodeID, name string, offset int64) string {
	return fmt.Sprintf("?receiver=%d&name=%s&offset=%d", receiverID, url.QueryEscape(name), offset)
}

// OpenFrames implements Peer.
func (c Client) OpenFrames(ctx context.Context, first, last ledger.Version) (io.ReadCloser, error) {
	return c.openStream(ctx, fmt.Sprintf("%s?first=%d&last=%d", framesPath, first, last))
}

// OpenChunk implements Peer.
func (c Client) OpenChunk(ctx context.Context, first ledger.Version) (io.ReadCloser, error) {
	return c.openStream(ctx, fmt.Sprintf("%s?first=%d", chunkPath, first))
}

func (c Client) openStream(ctx context.Context, path string) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(c.StallTimeout, func() { cancel(fmt.Errorf("peer sent nothing for %v", c.StallTimeout)) })
	response, err := c.Get(ctx, c.PeerID, path, nil)
	timer.Stop()
	if err != nil {
		cancel(err)
		return nil, context.Cause(ctx)
	}
	stream := &responseStream{body: response.Body, timer: timer, timeout: c.StallTimeout, cancel: cancel}
	if response.StatusCode != http.StatusOK {
		// A truncated reason is still the best available description.
		reason, _ := io.ReadAll(io.LimitReader(stream, maxReasonBytes))
		err = fmt.Errorf("HTTP status %d: %q", response.StatusCode, bytes.TrimSpace(reason))
		if response.StatusCode == http.StatusServiceUnavailable {
			err = fmt.Errorf("%w: %w", errPeerUnavailable, err)
		}
		return nil, errors.Join(err, stream.Close())
	}
	return stream, nil
}

// responseStream cancels its request when one Read exceeds timeout. Time spent
// between reads, such as in a Throttle, does not count.
type responseStream struct {
	body    io.ReadCloser
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func (s *responseStream) Read(buffer []byte) (int, error) {
	s.timer.Reset(s.timeout)
	defer s.timer.Stop()
	return s.body.Read(buffer[:min(len(buffer), maxTimedReadBytes)])
}

func (s *responseStream) Close() error {
	defer s.cancel(nil)
	return s.body.Close()
}
