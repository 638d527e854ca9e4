package main

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// transactionID is "term.version", or empty.
type transactionID string

func (id transactionID) getVersion() int64 {
	_, text, _ := strings.Cut(string(id), ".")
	version, _ := strconv.ParseInt(text, 10, 64) // An empty ID has version 0.
	return version
}

type condition struct {
	Key    string        `json:"key,omitzero"`
	Prefix string        `json:"prefix,omitzero"`
	Value  string        `json:"value,omitzero"`
	ID     transactionID `json:"transaction_id,omitzero"`
	Exists *bool         `json:"exists,omitzero"`
}

type write struct {
	Key    string `json:"key"`
	Value  string `json:"value,omitzero"`
	Delete bool   `json:"delete,omitzero"`
	// An addition has Add, Min and Max, none of which is 0.
	Add int64 `json:"add,omitzero"`
	Min int64 `json:"min,omitzero"`
	Max int64 `json:"max,omitzero"`
	// SystemKey replaces Key in an export.
	SystemKey string `json:"system_key,omitzero"`
}

// transaction is a request, an event of a watch, or a record of an export.
type transaction struct {
	ID            transactionID `json:"transaction_id,omitzero"`
	Time          time.Time     `json:"time,omitzero"`
	Principal     string        `json:"principal,omitzero"`
	ClientID      string        `json:"client_id,omitzero"`
	RequestNumber int           `json:"request_number,omitzero"`
	Session       string        `json:"session,omitzero"`
	FirstLedger   string        `json:"first_ledger,omitzero"`
	After         *int          `json:"after,omitzero"`
	// IdempotencyKey is sent as a header.
	IdempotencyKey string      `json:"idempotency_key,omitzero"`
	Conditions     []condition `json:"conditions,omitzero"`
	Writes         []write     `json:"writes"`
}

// getUniqueKey returns a key that no other transaction writes.
func (t *transaction) getUniqueKey() string {
	return t.Writes[0].Key
}

// isRequest reports whether the record t is the transaction of a writer.
func (t *transaction) isRequest() bool {
	return strings.HasPrefix(t.getUniqueKey(), uniqueKeyPrefix)
}

// getPublicID returns the client ID that the record of the request t must have.
func (t *transaction) getPublicID() string {
	if t.Session == "" {
		return t.ClientID
	}
	hash := sha256.Sum256([]byte(t.Session))
	return fmt.Sprintf("%s~s%x", t.ClientID, hash[:16])
}

var sessionIndexPattern = regexp.MustCompile(`(~s[0-9a-f]{32})\.[0-9]+$`)

// getClientID returns that of the record t, without the index that a node adds to a session until it has applied cluster version 3.
func (t *transaction) getClientID() string {
	return sessionIndexPattern.ReplaceAllString(t.ClientID, "$1")
}

// failure is an element of the list in a refusal.
type failure struct {
	Index  int    `json:"index"`
	Rule   string `json:"rule,omitzero"`
	Prefix string `json:"prefix,omitzero"`
	item
}

type item struct {
	write
	ID transactionID `json:"transaction_id"`
}

// response has the fields of every endpoint that the recorder calls.
type response struct {
	ID      transactionID `json:"transaction_id,omitzero"`
	Status  string        `json:"status,omitzero"`
	Outcome string        `json:"outcome,omitzero"`
	Error   struct {
		Code           string    `json:"code"`
		Message        string    `json:"message"`
		Failures       []failure `json:"failures,omitzero"`
		HasAllFailures bool      `json:"failures_complete,omitzero"`
	} `json:"error,omitzero"`
	Sums map[string]string `json:"sums,omitzero"`

	Key            string        `json:"key,omitzero"`
	Value          string        `json:"value,omitzero"`
	ReadAt         transactionID `json:"read_at,omitzero"`
	Items          []item        `json:"items,omitzero"`
	HasMore        bool          `json:"has_more,omitzero"`
	NextStartAfter string        `json:"next_start_after,omitzero"`
	Count          int           `json:"count,omitzero"`
	Incomplete     string        `json:"incomplete,omitzero"`

	Role           string `json:"role,omitzero"`
	Term           int64  `json:"term,omitzero"`
	BuildVersion   string `json:"build_version,omitzero"`
	ClusterVersion int    `json:"cluster_version,omitzero"`
	LedgerID       string `json:"ledger_id,omitzero"`
	Root           string `json:"root,omitzero"`
	RootVersion    int64  `json:"root_version,omitzero"`
	Archive        struct {
		LagSeconds float64 `json:"lag_seconds"`
	} `json:"archive,omitzero"`

	Record         []byte   `json:"record,omitzero"`
	InclusionProof [][]byte `json:"inclusion_proof,omitzero"`
	Checkpoint     string   `json:"checkpoint,omitzero"`

	Revoked bool `json:"revoked,omitzero"`
}

type operationKind string

const (
	kindWrite             operationKind = "write"
	kindGet               operationKind = "get"
	kindMultiGet          operationKind = "multi-get"
	kindScan              operationKind = "scan"
	kindHistory           operationKind = "history"
	kindWatch             operationKind = "watch"
	kindReceipt           operationKind = "receipt"
	kindTransactionStatus operationKind = "transaction-status"
	kindNodeStatus        operationKind = "node-status"
	kindAddPrincipal      operationKind = "add-principal"
	kindRevokePrincipal   operationKind = "revoke-principal"
	kindGetPrincipal      operationKind = "get-principal"
	kindDeletePrefix      operationKind = "delete-prefix"
	// The settings are the rules or the retention policies.
	kindGetSettings operationKind = "get-settings"
	kindPutSettings operationKind = "put-settings"
	// kindForbiddenGet reads a key on which its principal has no right.
	kindForbiddenGet operationKind = "forbidden-get"
)

type operationMode string

const (
	modeDefault  operationMode = ""
	modeSession  operationMode = "session"
	modeAsOf     operationMode = "as_of"
	modeAsOfTime operationMode = "as_of-time"
	modeStream   operationMode = "stream"
	// modeConflict reuses the request ID of a committed transaction for other content.
	modeConflict operationMode = "conflict"
	// modeFinal is a page of the scan that follows the workload.
	modeFinal operationMode = "final"
)

const (
	statusNoResponse  = 0
	statusInvalidJSON = -1
)

type scanOptions struct {
	StartAfter  string `json:"start_after,omitzero"`
	EndBefore   string `json:"end_before,omitzero"`
	IsReverse   bool   `json:"reverse,omitzero"`
	IsKeysOnly  bool   `json:"keys_only,omitzero"`
	IsCountOnly bool   `json:"count_only,omitzero"`
}

// partition selects every key if Count is 0.
type partition struct {
	Index uint32 `json:"index"`
	Count uint32 `json:"count"`
}

// operation is one attempt on one node.
type operation struct {
	Kind      operationKind `json:"kind"`
	Mode      operationMode `json:"mode,omitzero"`
	NodeIndex int           `json:"node_index"`
	StartTime time.Time     `json:"start_time"`
	EndTime   time.Time     `json:"end_time"`
	// Principal is the sender, and empty for the admin.
	Principal string `json:"principal,omitzero"`

	// IsOnStandby is set if NodeIndex is that of a standby node.
	IsOnStandby bool `json:"is_on_standby,omitzero"`

	// Keys has the keys of a read, the prefixes of a scan, a watch or a deletion, or the name of a managed principal.
	Keys      []string    `json:"keys,omitzero"`
	Scan      scanOptions `json:"scan,omitzero"`
	Partition partition   `json:"partition,omitzero"`
	AsOfTime  time.Time   `json:"as_of_time,omitzero"`
	// Settings is what a kindPutSettings states.
	Settings settings `json:"settings,omitzero"`
	// ID is the transaction ID in the request's path or query, or the through of a deletion.
	ID          transactionID `json:"id,omitzero"`
	Transaction transaction   `json:"transaction,omitzero"`
	// HighestRequestNumber is the highest that the client of Transaction had used.
	HighestRequestNumber int `json:"highest_request_number,omitzero"`

	StatusCode int           `json:"status_code"`
	Response   response      `json:"response,omitzero"`
	Events     []transaction `json:"events,omitzero"`
}

func (o *operation) isSuccessful() bool {
	return o.StatusCode == http.StatusOK
}

func (o *operation) isRead() bool {
	return o.Kind == kindGet || o.Kind == kindMultiGet || o.Kind == kindScan || o.Kind == kindHistory
}

func (o *operation) isAnsweredRead() bool {
	return o.isRead() && (o.isSuccessful() || o.StatusCode == http.StatusNotFound)
}

func (o *operation) isAnswered() bool {
	return o.isSuccessful() || o.isAnsweredRead() || o.Response.Outcome == "refused"
}

func readJSONLines[T any](path string) (values []*T, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for decoder := json.NewDecoder(bufio.NewReader(file)); ; {
		value := new(T)
		if err := decoder.Decode(value); errors.Is(err, io.EOF) && len(values) > 0 {
			return values, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, len(values)+1, err)
		}
		values = append(values, value)
	}
}

func writeOperations(output io.Writer, operations []*operation) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	for _, o := range operations {
		if err := encoder.Encode(o); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
