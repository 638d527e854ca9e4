package ledger

import (
	"fmt"
	"strconv"
	"strings"
)

// NodeID identifies a cluster member. IDs start at 1; 0 means none.
type NodeID uint64

// Term is a Raft term. At most one leader allocates versions in a term.
type Term uint64

// Version is the position of a record in the ledger, from 1. The record of
// version v is leaf v-1 of the Merkle tree.
type Version uint64

// TransactionID names a record. It is written "term.sequence", where the
// sequence is the version. The zero value names no record.
type TransactionID struct {
	Term    Term
	Version Version
}

// GenesisID is the ID of the record of version 1.
var GenesisID = TransactionID{Term: 1, Version: 1}

// ParseTransactionID parses "term.sequence".
func ParseTransactionID(text string) (TransactionID, error) {
	termText, versionText, _ := strings.Cut(text, ".")
	term, termErr := strconv.ParseUint(termText, 10, 64)
	version, versionErr := strconv.ParseUint(versionText, 10, 64)
	if termErr != nil || versionErr != nil {
		return TransactionID{}, fmt.Errorf("transaction ID %.64q is not of the form term.sequence, such as 3.1052", text)
	}
	return TransactionID{Term: Term(term), Version: Version(version)}, nil
}

// IsZero reports whether id names no record.
func (id TransactionID) IsZero() bool {
	return id == TransactionID{}
}

// IsAfter reports whether id follows other in a ledger and its ancestors. A restore issues versions again, but never a term.
func (id TransactionID) IsAfter(other TransactionID) bool {
	return id.Term > other.Term || id.Term == other.Term && id.Version > other.Version
}

// AppendText implements encoding.TextAppender. It never fails.
func (id TransactionID) AppendText(buffer []byte) ([]byte, error) {
	buffer = append(strconv.AppendUint(buffer, uint64(id.Term), 10), '.')
	return strconv.AppendUint(buffer, uint64(id.Version), 10), nil
}

// MarshalText implements encoding.TextMarshaler.
func (id TransactionID) MarshalText() ([]byte, error) {
	return id.AppendText(nil)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *TransactionID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseTransactionID(string(text))
	return err
}

func (id TransactionID) String() string {
	text, _ := id.MarshalText()
	return string(text)
}

// ParseNodeID accepts the IDs from 1 that a signed 64-bit integer can hold.
func ParseNodeID(text string) (NodeID, error) {
	id, err := strconv.ParseUint(text, 10, 63)
	if err != nil || id == 0 {
		return 0, fmt.Errorf("member ID is %.32q, expected an integer from 1", text)
	}
	return NodeID(id), nil
}
