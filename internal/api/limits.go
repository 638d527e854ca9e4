package api

import "time"

// Limits on a request. docs/api.md lists them.
const (
	maxKeyBytes      = 1 << 10
	maxValueBytes    = 1 << 20
	maxClientIDBytes = 128
	// maxOperationCount bounds the conditions plus writes of a transaction.
	maxOperationCount = 1000
	// maxTransactionBytes bounds the decoded keys and values of a transaction.
	maxTransactionBytes = 4 << 20
	// maxTransactionBodyBytes leaves room for base64 and escape sequences.
	maxTransactionBodyBytes = 8 << 20
	// maxReadBodyBytes holds maxItemCount keys of maxKeyBytes.
	maxReadBodyBytes = 12 << 20
	// maxHeaderBytes holds two keys of maxKeyBytes, fully percent-encoded.
	maxHeaderBytes = 8 << 10

	defaultScanLimit = 100
	// maxItemCount bounds the keys of a multi-get and the items of a page.
	maxItemCount = 10_000
	maxPageBytes = 16 << 20

	defaultTimeout = 10 * time.Second
	maxTimeout     = time.Minute
)

// serverLimits bounds the resources that clients can hold on one node.
type serverLimits struct {
	maxConnections  int
	bodyBudgetBytes int64
	// maxStreamResultBytes bounds the results that one stream's client has not read.
	maxStreamResultBytes int
	// transferTimeout bounds receiving one request, and sending one response.
	transferTimeout time.Duration
	// idleTimeout bounds the wait for a connection's next request or stream line.
	idleTimeout time.Duration
}

var defaultLimits = serverLimits{
	maxConnections:       1 << 16,
	bodyBudgetBytes:      512 << 20,
	maxStreamResultBytes: 64 << 20,
	transferTimeout:      30 * time.Second,
	idleTimeout:          5 * time.Minute,
}
