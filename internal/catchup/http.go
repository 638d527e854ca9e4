package catchup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	inventoryPath = "/catchup/v1/inventory"
	releasePath   = "/catchup/v1/release"
	filePath      = "/catchup/v1/file"
	framesPath    = "/catchup/v1/frames"
	chunkPath     = "/catchup/v1/chunk"

	maxInventoryBytes = 64 << 20
	maxReasonBytes    = 512
)

// query parses a request's parameters and retains the first error.
type query struct {
	url.Values
	err error
}

func (q *query) parseNumber(name string) uint64 {
	number, err := strconv.ParseUint(q.Get(name), 10, 63)
	if err != nil {
		q.err = cmp.Or(q.err, fmt.Errorf("parameter %s is %.32q, expected an unsigned integer", name, q.Get(name)))
	}
	return number
}

// NewHandler serves source to a Client. It passes each error of source to onError.
func NewHandler(source Peer, onError func(error)) http.Handler {
	mux := http.NewServeMux()
	addRoute := func(path string, numberNames []string, open func(ctx context.Context, numbers []uint64, name string) (io.ReadCloser, error)) {
		mux.HandleFunc("GET "+path, func(writer http.ResponseWriter, request *http.Request) {
			parameters := query{Values: request.URL.Query()}
			var numbers []uint64
			for _, name := range numberNames {
				numbers = append(numbers, parameters.parseNumber(name))
			}
			if parameters.err != nil {
				http.Error(writer, parameters.err.Error(), http.StatusBadRequest)
				return
			}
			stream, err := open(request.Context(), numbers, parameters.Get("name"))
			if err != nil {
				onError(err)
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
				return
			}
			sendStream(writer, stream, onError)
		})
	}
	addRoute(inventoryPath, []string{"receiver"}, func(ctx context.Context, numbers []uint64, _ string) (io.ReadCloser, error) {
		inventory, err := source.GetInventory(ctx, ledger.NodeID(numbers[0]))
		if err != nil {
			return nil, err
		}
		encoding, err := json.Marshal(inventory)
		return io.NopCloser(bytes.NewReader(encoding)), err
	})
	addRoute(releasePath, []string{"receiver"}, func(ctx context.Context, numbers []uint64, _ string) (io.ReadCloser, error) {
		return http.NoBody, source.ReleaseLease(ctx, ledger.NodeID(numbers[0]))
	})
	addRoute(filePath, []string{"receiver", "offset"}, func(ctx context.Context, numbers []uint64, name string) (io.ReadCloser, error) {
		return source.OpenSnapshotFile(ctx, ledger.NodeID(numbers[0]), name, int64(numbers[1]))
	})
	addRoute(framesPath, []string{"first", "last"}, func(ctx context.Context, numbers []uint64, _ string) (io.ReadCloser, error) {
		return source.OpenFrames(ctx, ledger.Version(numbers[0]), ledger.Version(numbers[1]))
	})
	addRoute(chunkPath, []string{"first"}, func(ctx context.Context, numbers []uint64, _ string) (io.ReadCloser, error) {
		return source.OpenChunk(ctx, ledger.Version(numbers[0]))
	})
	if archiving, isArchiving := source.(archivingPeer); isArchiving {
		addRoute(ledgerStartPath, nil, func(ctx context.Context, _ []uint64, _ string) (io.ReadCloser, error) {
			return archiving.OpenLedgerStart(ctx)
		})
	}
	return mux
}

// sendStream aborts the connection after an error, so that a prefix never looks complete.
func sendStream(writer http.ResponseWriter, stream io.ReadCloser, onError func(error)) {
	defer stream.Close()
	writer.Header().Set("Content-Type", "application/octet-stream")
	// The wrappers hide WriteTo and ReadFrom, which would use a small buffer.
	if _, err := io.CopyBuffer(struct{ io.Writer }{writer}, struct{ io.Reader }{stream}, make([]byte, transferBytes)); err != nil {
		onError(err)
		panic(http.ErrAbortHandler)
	}
}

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
	return parseInventory(encoding)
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
	return c.openStream(ctx, fmt.Sprintf("%s?receiver=%d&name=%s&offset=%d", filePath, receiverID, url.QueryEscape(name), offset))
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
		return nil, errors.Join(fmt.Errorf("HTTP status %d: %q", response.StatusCode, bytes.TrimSpace(reason)), stream.Close())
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
	return s.body.Read(buffer)
}

func (s *responseStream) Close() error {
	defer s.cancel(nil)
	return s.body.Close()
}
