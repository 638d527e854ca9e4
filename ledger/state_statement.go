package ledger

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

const (
	// stateStatementTitle has a space, which no origin has, so that no statement is a checkpoint.
	stateStatementTitle    = "state statement v1"
	maxStateStatementBytes = 16 << 10
	// minCurrentSignerCount keeps the keys of former voters, even with that of one
	// current voter, from replacing an old snapshot. No later signature covers a statement.
	minCurrentSignerCount = 2
)

// ErrInvalidStateStatement reports a note that is malformed or lacks the required signatures.
var ErrInvalidStateStatement = errors.New("invalid state statement")

// StateStatement says which state the replicas had after one record. The state
// includes refusals, so a statement is kept beside the ledger and never in it.
type StateStatement struct {
	ID TransactionID
	// Root is the tree root at ID.
	Root Hash
	// StateHash is collision resistant, and covers every row of the state.
	StateHash Hash
}

func (s StateStatement) String() string {
	return fmt.Sprintf("state hash %s at %s with tree root %s", s.StateHash, s.ID, s.Root)
}

func (s StateStatement) formatText(origin string) []byte {
	return fmt.Appendf(nil, "%s\n%s\n%s\n%s\n%s\n", stateStatementTitle, origin, s.ID,
		base64.StdEncoding.EncodeToString(s.Root[:]), base64.StdEncoding.EncodeToString(s.StateHash[:]))
}

func parseStateStatement(encoded []byte, origin string) (statement StateStatement, err error) {
	const lineCount = 5
	if len(encoded) > maxStateStatementBytes {
		return statement, fmt.Errorf("size is %d bytes, expected at most %d", len(encoded), maxStateStatementBytes)
	}
	// The signed text of a note ends at its last empty line.
	text := encoded[:bytes.LastIndex(encoded, []byte("\n\n"))+1]
	if lines := strings.Split(string(text), "\n"); len(lines) > lineCount {
		// A field that does not parse fails the comparison below.
		statement.ID, _ = ParseTransactionID(lines[2])
		statement.Root, _ = parseHashField("root", lines[3])
		statement.StateHash, _ = parseHashField("state hash", lines[4])
	}
	if !bytes.Equal(text, statement.formatText(origin)) {
		return statement, fmt.Errorf("text is %.200q, expected %q, origin %q, a transaction ID and two hashes", text, stateStatementTitle, origin)
	}
	return statement, nil
}

// SignStateStatement returns the Ed25519 signature of statement. The caller must
// have computed it from its own committed state.
func (s *Signer) SignStateStatement(statement StateStatement) []byte {
	return s.signText(statement.formatText(s.origin))
}

// VerifyStateSignature reports whether id is a current voter, and signature is its signature.
func (v *Verifier) VerifyStateSignature(id NodeID, statement StateStatement, signature []byte) bool {
	return v.epochs[len(v.epochs)-1].verifySignature(id, statement.formatText(v.origin), signature)
}

// EncodeStateStatement returns the signed note with the current voters' signatures, without verifying them.
func (v *Verifier) EncodeStateStatement(statement StateStatement, signatures map[NodeID][]byte) []byte {
	return v.epochs[len(v.epochs)-1].encodeNote(statement.formatText(v.origin), signatures)
}

// OpenStateStatement returns the statement in a note that a majority signed: of
// the voters at its version, or of any later voters. Two of the signers must
// still be voters, unless there is only one voter.
func (v *Verifier) OpenStateStatement(encoded []byte) (StateStatement, error) {
	statement, err := parseStateStatement(encoded, v.origin)
	if err == nil {
		err = v.checkStateSigners(statement.ID.Version, encoded)
	}
	if err != nil {
		return StateStatement{}, fmt.Errorf("%w: %w", ErrInvalidStateStatement, err)
	}
	return statement, nil
}

func (v *Verifier) checkStateSigners(version Version, encoded []byte) error {
	epochs := v.epochs[slices.Index(v.epochs, v.getSigningEpoch(version)):]
	current := epochs[len(epochs)-1]
	if count, expected := current.countSigners(encoded), min(minCurrentSignerCount, len(current.voters)); count < expected {
		return fmt.Errorf("version %d is signed by %d of the %d current voters, expected at least %d", version, count, len(current.voters), expected)
	}
	if !slices.ContainsFunc(epochs, func(epoch *epoch) bool { return epoch.countSigners(encoded) > len(epoch.voters)/2 }) {
		return fmt.Errorf("version %d is signed by %d of its %d voters, expected a majority", version, epochs[0].countSigners(encoded), len(epochs[0].voters))
	}
	return nil
}

// countSigners counts each voter once, and returns 0 if a voter's signature is invalid.
func (e *epoch) countSigners(encoded []byte) int {
	opened, err := note.Open(encoded, e.keys)
	if err != nil {
		return 0
	}
	return len(opened.Sigs)
}
