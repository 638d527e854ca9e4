// Package conformance defines how the conformance suite in tests/ controls a client of any language.
//
// A driver is a program whose last argument is a Configuration. It reads one Command per line, and
// answers each with any number of Messages and then one with Done. All three are JSON.
package conformance

import "encoding/json"

// Configuration has either Credentials or Endpoints. With both, Endpoints replaces those of the directory.
type Configuration struct {
	Credentials              string   `json:"credentials,omitempty"`
	Endpoints                []string `json:"endpoints,omitempty"`
	PreferredEndpoint        string   `json:"preferred_endpoint,omitempty"`
	TimeoutSeconds           float64  `json:"timeout_seconds"`
	AttemptTimeoutSeconds    float64  `json:"attempt_timeout_seconds"`
	DiscoveryIntervalSeconds float64  `json:"discovery_interval_seconds"`
	// HostAddresses, unless empty, are the IPv4 addresses of every host name. With RotatesAddresses, each answer starts at the next one.
	HostAddresses    []string `json:"host_addresses,omitempty"`
	RotatesAddresses bool     `json:"rotates_addresses,omitempty"`
}

// Operation selects a call of the client.
type Operation string

// The operations, with the fields of Command that each takes and the Messages that it returns.
const (
	Commit       Operation = "commit"        // Entries, one at a time; a TransactionID and any Sums each
	Update       Operation = "update"        // Key, to whose value Number concurrent read-modify-writes each append "x"
	Resolve      Operation = "resolve"       // commits the transaction in the error of the last Update; its TransactionID
	Get          Operation = "get"           // Key, Session, Position; an item if the key exists
	Scan         Operation = "scan"          // Key as a prefix, Position, Scan; the items
	CountKeys    Operation = "count_keys"    // Key as a prefix, Position, the bounds of Scan; the count as Sequence
	History      Operation = "history"       // Key, Position; the writes before it, newest first
	Watch        Operation = "watch"         // Key as a prefix, Position, Watch, Number of transactions; their writes
	GetCursor    Operation = "get_cursor"    // as Watch; the cursor of the last transaction as a Key
	GetReceipt   Operation = "get_receipt"   // Position; the JSON as a Value
	GetUsage     Operation = "get_usage"     // Key as the metric, Number as the limit; the JSON of client.Usage as a Value
	GetEndpoints Operation = "get_endpoints" // each URL as a Key, sorted
	AddRule      Operation = "add_rule"      // Key as its name, Rule; the name of each rule afterwards as a Key
	SetRetention Operation = "set_retention" // Key as the prefix, Number as the seconds, Confirm; each policy afterwards as Key and Sequence
	DeletePrefix Operation = "delete_prefix" // Key as the prefix, Confirm, Position as through, StartAfter of Scan; the count as Sequence
	OpenOutbox   Operation = "open_outbox"   // Key as the directory; the last Sequence and Reference
	Append       Operation = "append"        // Entries
	Flush        Operation = "flush"         // a result per entry
	StartSender  Operation = "start_sender"  // from then on, a result per entry at any time
	Abandon      Operation = "abandon"       // Number as the sequence; its result
)

// Command is a line of a driver's input.
type Command struct {
	Operation Operation `json:"operation"`
	Key       string    `json:"key"`
	Session   bool      `json:"session"`
	// Position is a transaction ID, an RFC 3339 time or empty.
	Position string  `json:"position"`
	Number   uint64  `json:"number"`
	Confirm  string  `json:"confirm"`
	Entries  []Entry `json:"entries,omitempty"`
	// Rule has the patterns write and requires_absent.
	Rule  []string     `json:"rule,omitempty"`
	Scan  ScanOptions  `json:"scan"`
	Watch WatchOptions `json:"watch"`
}

// WatchOptions replaces Key and Position with Prefixes and Cursor, unless those are empty. A PartitionCount of 0 selects every key.
type WatchOptions struct {
	Prefixes       []string `json:"prefixes"`
	PartitionIndex int      `json:"partition_index"`
	PartitionCount int      `json:"partition_count"`
	Cursor         string   `json:"cursor"`
}

// ScanOptions are the query parameters with the same names.
type ScanOptions struct {
	StartAfter string `json:"start_after"`
	EndBefore  string `json:"end_before"`
	Reverse    bool   `json:"reverse"`
	KeysOnly   bool   `json:"keys_only"`
}

// Entry has a transaction in the JSON form of the HTTP API, without a request ID.
type Entry struct {
	Reference   string          `json:"reference"`
	Transaction json.RawMessage `json:"transaction"`
}

// Message is a line of a driver's output. An item or a write has Key, Value or Delete, and TransactionID.
// An outbox result has Sequence, Reference, and TransactionID or a failure. With Done, the failure is that of the command.
type Message struct {
	Done          bool             `json:"done,omitempty"`
	Key           string           `json:"key,omitempty"`
	Value         []byte           `json:"value,omitempty"`
	Delete        bool             `json:"delete,omitempty"`
	TransactionID string           `json:"transaction_id,omitempty"`
	Sequence      uint64           `json:"sequence,omitempty"`
	Reference     string           `json:"reference,omitempty"`
	Sums          map[string]int64 `json:"sums,omitempty"`

	Code    string `json:"code,omitempty"`
	Outcome string `json:"outcome,omitempty"`
	// Failures has the failed checks of a refusal, if their list is complete. Only a Message with Done has it.
	Failures []FailedCheck `json:"failures,omitempty"`
	// Error is any text. Only a Message with Done has it.
	Error string `json:"error,omitempty"`
}

// FailedCheck has no Value if the node omitted it.
type FailedCheck struct {
	Index         int    `json:"index"`
	Rule          string `json:"rule,omitempty"`
	Prefix        string `json:"prefix,omitempty"`
	Key           string `json:"key,omitempty"`
	Value         []byte `json:"value,omitempty"`
	TransactionID string `json:"transaction_id,omitempty"`
}
