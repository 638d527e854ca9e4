package catchup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/ledger"
)

const (
	inventoryPath = "/catchup/v1/inventory"
	releasePath   = "/catchup/v1/release"
	filePath      = "/catchup/v1/file"
	framesPath    = "/catchup/v1/frames"
	chunkPath     = "/catchup/v1/chunk"
)

// query parses a request's parameters and retains the first error.
type query struct {
	url.Values
	err error
}

func (q *query) parseNumber(name string) uint64 {
	if name == maxReadAgeParameter && !q.Has(name) {
		return 0
	}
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
		return newMemoryStream(encoding), err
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
		addRoute(latestStartPath, nil, func(ctx context.Context, _ []uint64, _ string) (io.ReadCloser, error) {
			return archiving.OpenLatestStart(ctx)
		})
	}
	if deferring, isDeferring := source.(deferringPeer); isDeferring {
		addRoute(recentStartPath, nil, func(ctx context.Context, _ []uint64, _ string) (io.ReadCloser, error) {
			return deferring.OpenRecentStart(ctx)
		})
		addRoute(chunkHeaderPath, []string{"first"}, func(ctx context.Context, numbers []uint64, _ string) (io.ReadCloser, error) {
			return deferring.OpenChunkHeader(ctx, ledger.Version(numbers[0]))
		})
		addRoute(chunkRangePath, []string{"version", "offset", "size"}, func(ctx context.Context, numbers []uint64, _ string) (io.ReadCloser, error) {
			return deferring.OpenChunkRange(ctx, ledger.Version(numbers[0]), int64(numbers[1]), int64(numbers[2]))
		})
	}
	if local, isLocal := source.(*Source); isLocal {
		addRoute(prunedRootPath, nil, func(_ context.Context, _ []uint64, digits string) (io.ReadCloser, error) {
			return newMemoryStream(nil), local.confirmPrunedRoot(digits)
		})
	}
	if hashing, isHashing := source.(hashingPeer); isHashing {
		addRoute(leafHashesPath, []string{"version"}, func(ctx context.Context, numbers []uint64, _ string) (io.ReadCloser, error) {
			return hashing.OpenLeafHashes(ctx, ledger.Version(numbers[0]))
		})
	}
	if holder, isHolder := source.(Holder); isHolder {
		addRoute(holdingPath, []string{"first", "last", maxReadAgeParameter}, func(ctx context.Context, numbers []uint64, _ string) (io.ReadCloser, error) {
			return holder.OpenHolding(ctx, HoldingQuery{chunkstore.VersionRange{First: ledger.Version(numbers[0]), Last: ledger.Version(numbers[1])}, time.Duration(numbers[2]) * time.Millisecond})
		})
	}
	if streaming, isStreaming := source.(streamingPeer); isStreaming {
		addRoute(unverifiedFilePath, []string{"receiver", "offset"}, func(ctx context.Context, numbers []uint64, name string) (io.ReadCloser, error) {
			return streaming.OpenUnverifiedFile(ctx, ledger.NodeID(numbers[0]), name, int64(numbers[1]))
		})
	}
	return mux
}

// memoryStream is a response that sendStream needs no buffer for.
type memoryStream struct{ *bytes.Reader }

func newMemoryStream(content []byte) io.ReadCloser {
	return memoryStream{bytes.NewReader(content)}
}

func (memoryStream) Close() error { return nil }

// sendStream aborts the connection after an error, so that a prefix never looks complete.
func sendStream(writer http.ResponseWriter, stream io.ReadCloser, onError func(error)) {
	defer stream.Close()
	writer.Header().Set("Content-Type", "application/octet-stream")
	if inMemory, isInMemory := stream.(memoryStream); isInMemory {
		_, _ = inMemory.WriteTo(writer) // The peer detects a truncated body.
		return
	}
	// The wrappers hide WriteTo and ReadFrom, which would use a small buffer.
	if _, err := io.CopyBuffer(struct{ io.Writer }{writer}, struct{ io.Reader }{stream}, make([]byte, transferBytes)); err != nil {
		onError(err)
		panic(http.ErrAbortHandler)
	}
}
