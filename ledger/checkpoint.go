package ledger

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// ErrInvalidCheckpoint reports a note that is malformed or lacks a majority of valid signatures.
var ErrInvalidCheckpoint = errors.New("invalid checkpoint")

const (
	// keyHashBytes is the size of the key hash that precedes a signature in a note.
	keyHashBytes = 4
	// handoverPrefix starts the extension line of a handover.
	handoverPrefix = "membership "
)

// Checkpoint is the root of the Merkle tree over versions 1 through Version.
type Checkpoint struct {
	Version Version
	Root    Hash
	// MembershipHash is the leaf hash of record Version if that is a membership
	// record, and otherwise zero.
	MembershipHash Hash
}

// IsHandover reports whether the checkpoint's tree ends with a membership record.
func (c Checkpoint) IsHandover() bool {
	return c.MembershipHash != Hash{}
}

// formatText returns the signed text, in the C2SP tlog-checkpoint format.
func (c Checkpoint) formatText(origin string) []byte {
	text := fmt.Appendf(nil, "%s\n%d\n%s\n", origin, c.Version, base64.StdEncoding.EncodeToString(c.Root[:]))
	if c.IsHandover() {
		text = fmt.Appendf(text, "%s%s\n", handoverPrefix, base64.StdEncoding.EncodeToString(c.MembershipHash[:]))
	}
	return text
}

// ErrDiscarded reports a checkpoint of an ancestor that covers records which a restore did not keep.
var ErrDiscarded = errors.New("the checkpoint covers discarded records")

// ParseNote returns the checkpoint that a note of this ledger or of an ancestor
// states, without verifying any signature.
func (g *Genesis) ParseNote(encoded []byte) (Checkpoint, error) {
	text, _, _ := bytes.Cut(encoded, []byte("\n\n"))
	signer := g.findNoteOrigin(encoded)
	checkpoint, err := parseCheckpointText(string(text), signer.getOrigin())
	if err != nil {
		return Checkpoint{}, fmt.Errorf("%w: %w", ErrInvalidCheckpoint, err)
	}
	if first := signer.GetID().Version; first > GenesisID.Version && checkpoint.Version < first {
		return Checkpoint{}, fmt.Errorf("%w: tree size is %d, expected at least the genesis record's version %d", ErrInvalidCheckpoint, checkpoint.Version, first)
	}
	link := g.FindLink(signer.LedgerID)
	if signer != g && checkpoint.Version == link.TransactionID.Version && checkpoint.Root.String() != link.TreeRoot {
		return Checkpoint{}, fmt.Errorf("%w: ledger %s has forked: it signs root %s at version %d, and a restore kept root %s",
			ErrInvalidCheckpoint, link.LedgerID, checkpoint.Root, checkpoint.Version, link.TreeRoot)
	}
	if signer != g && checkpoint.Version > link.TransactionID.Version {
		return Checkpoint{}, fmt.Errorf("%w: %w: it signs version %d of ledger %s, which a restore kept through %s; it verifies with the trust.json of that ledger",
			ErrInvalidCheckpoint, ErrDiscarded, checkpoint.Version, link.LedgerID, link.TransactionID)
	}
	return checkpoint, nil
}

// findNoteOrigin returns the ancestor that the first line of a note names, or else g.
func (g *Genesis) findNoteOrigin(encoded []byte) *Genesis {
	origin, _, _ := bytes.Cut(encoded, []byte("\n"))
	for ancestor := g.GetContinuedGenesis(); ancestor != nil; ancestor = ancestor.GetContinuedGenesis() {
		if string(origin) == ancestor.getOrigin() {
			return ancestor
		}
	}
	return g
}

func parseCheckpointText(text, origin string) (checkpoint Checkpoint, err error) {
	lines := strings.SplitN(text, "\n", 4)
	if len(lines) < 3 || lines[0] != origin {
		return Checkpoint{}, fmt.Errorf("text is %.200q, expected origin %q, tree size and root", text, origin)
	}
	version, err := strconv.ParseUint(lines[1], 10, 64)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("tree size is %.64q, expected a decimal integer", lines[1])
	}
	checkpoint.Version = Version(version)
	if checkpoint.Root, err = parseHashField("root", lines[2]); err == nil && len(lines) > 3 {
		checkpoint.MembershipHash, err = parseHashField("membership hash", strings.TrimPrefix(lines[3], handoverPrefix))
	}
	return checkpoint, err
}

func parseHashField(name, text string) (Hash, error) {
	hash, err := base64.StdEncoding.DecodeString(text)
	if err != nil || len(hash) != len(Hash{}) {
		return Hash{}, fmt.Errorf("%s is %.64q, expected %d bytes in base64", name, text, len(Hash{}))
	}
	return Hash(hash), nil
}
