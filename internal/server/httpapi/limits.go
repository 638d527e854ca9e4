package httpapi

import (
	"time"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/server/clientport"
)

// Limits on a request. docs/reference/api.md lists them.
const (
	maxValueBytes           = transaction.MaxValueBytes
	maxOperationCount       = transaction.MaxOperationCount
	maxTransactionBodyBytes = transaction.MaxJSONBytes
	// maxReadBodyBytes holds service.MaxItemCount keys of transaction.MaxKeyBytes.
	maxReadBodyBytes = 12 << 20
	// maxHeaderBytes holds two keys of transaction.MaxKeyBytes, fully percent-encoded.
	maxHeaderBytes = clientport.InputBufferBytes

	defaultScanLimit = 100

	defaultTimeout = 10 * time.Second
	maxTimeout     = time.Minute
)

// serverLimits bounds single connections. Package admission bounds their total.
type serverLimits struct {
	// maxStreamResultBytes bounds the results that one stream's client has not read.
	maxStreamResultBytes int
	// streamCollectTimeout bounds the wait for the first group of a stream with Content-Length to fill.
	streamCollectTimeout time.Duration
	// maxDeferredBodyBytes is the largest Content-Length of a stream whose response waits for the body's end.
	maxDeferredBodyBytes int
	// streamStallTimeout without input ends that wait, since the client may be waiting for results.
	streamStallTimeout time.Duration
	// transferTimeout bounds receiving one request, and sending one response.
	transferTimeout time.Duration
	// idleTimeout bounds the wait for a connection's next request or stream line.
	idleTimeout time.Duration
	tls         clientport.TLSLimits
}

var defaultLimits = serverLimits{
	maxStreamResultBytes: 64 << 20,
	streamCollectTimeout: 5 * time.Millisecond,
	maxDeferredBodyBytes: 16 << 20,
	streamStallTimeout:   time.Second,
	transferTimeout:      30 * time.Second,
	idleTimeout:          5 * time.Minute,
	tls:                  clientport.DefaultTLSLimits,
}
