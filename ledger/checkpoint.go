package ledger

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

// ErrInvalidCheckpoint reports a note that is malformed or lacks a majority of valid signatures.
var ErrInvalidCheckpoint = errors.New("invalid checkpoint")

// keyHashBytes is the size of the key hash that precedes a signature in a note.
const keyHashBytes = 4

// Checkpoint is the root of the Merkle tree over versions 1 through Version.
type Checkpoint struct {
	Version Version
	Root    Hash
}

// formatText returns the signed text, in the C2SP tlog-checkpoint format.
func (c Checkpoint) formatText(origin string) []byte {
	return fmt.Appendf(nil, "%s\n%d\n%s\n", origin, c.Version, base64.StdEncoding.EncodeToString(c.Root[:]))
}

func parseCheckpointText(text, origin string) (Checkpoint, error) {
	lines := strings.SplitN(text, "\n", 4)
	if len(lines) < 4 || lines[0] != origin {
		return Checkpoint{}, fmt.Errorf("text is %.200q, expected origin %q, tree size and root", text, origin)
	}
	version, err := strconv.ParseUint(lines[1], 10, 64)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("tree size is %.64q, expected a decimal integer", lines[1])
	}
	root, err := base64.StdEncoding.DecodeString(lines[2])
	if err != nil || len(root) != len(Hash{}) {
		return Checkpoint{}, fmt.Errorf("root is %.64q, expected %d bytes in base64", lines[2], len(Hash{}))
	}
	return Checkpoint{Version: Version(version), Root: Hash(root)}, nil
}

// Signer signs checkpoints as one member. It is safe for concurrent use.
type Signer struct {
	nodeID NodeID
	origin string
	key    note.Signer
}

// NewSigner returns the Signer of the member of genesis that owns signerKey.
func NewSigner(genesis *Genesis, signerKey string) (*Signer, error) {
	verifier, err := NewVerifier(genesis)
	if err != nil {
		return nil, err
	}
	key, err := note.NewSigner(signerKey)
	if err != nil {
		return nil, fmt.Errorf("parse signing key: %w", err)
	}
	signer := &Signer{origin: verifier.origin, key: key}
	signature := signer.SignCheckpoint(Checkpoint{})
	for _, member := range verifier.members {
		if verifier.VerifySignature(member.id, Checkpoint{}, signature) {
			signer.nodeID = member.id
			return signer, nil
		}
	}
	return nil, fmt.Errorf("signing key %.200q belongs to no member of ledger %s", key.Name(), genesis.LedgerID)
}

// GetNodeID returns the member that owns the key.
func (s *Signer) GetNodeID() NodeID {
	return s.nodeID
}

// SignCheckpoint returns the Ed25519 signature of checkpoint. The caller must
// have computed the root from its own committed ledger.
func (s *Signer) SignCheckpoint(checkpoint Checkpoint) []byte {
	signature, err := s.key.Sign(checkpoint.formatText(s.origin))
	if err != nil {
		panic(fmt.Sprintf("sign checkpoint of version %d with an in-memory Ed25519 key: %v", checkpoint.Version, err))
	}
	return signature
}

// Verifier checks members' signatures. It is safe for concurrent use.
type Verifier struct {
	origin  string
	members []memberKey // In ascending order of ID.
	keys    note.Verifiers
}

type memberKey struct {
	id  NodeID
	key note.Verifier
}

// NewVerifier returns a Verifier for the members of genesis.
func NewVerifier(genesis *Genesis) (*Verifier, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("validate genesis: %w", err)
	}
	verifier := &Verifier{origin: genesis.getOrigin()}
	keys := make([]note.Verifier, 0, len(genesis.Members))
	for _, member := range genesis.Members {
		key, err := note.NewVerifier(member.PublicKey)
		if err != nil {
			return nil, fmt.Errorf("public key of member %d: %w", member.ID, err)
		}
		keys = append(keys, key)
		verifier.members = append(verifier.members, memberKey{id: member.ID, key: key})
	}
	verifier.keys = note.VerifierList(keys...)
	return verifier, nil
}

// VerifySignature reports whether signature is that member's signature of checkpoint.
func (v *Verifier) VerifySignature(id NodeID, checkpoint Checkpoint, signature []byte) bool {
	index := slices.IndexFunc(v.members, func(member memberKey) bool { return member.id == id })
	return index >= 0 && v.members[index].key.Verify(checkpoint.formatText(v.origin), signature)
}

// EncodeNote returns the signed note that is the payload of a KindCheckpoint
// record. It holds the members' signatures in order of ID, without verifying them.
func (v *Verifier) EncodeNote(checkpoint Checkpoint, signatures map[NodeID][]byte) []byte {
	encoded := append(checkpoint.formatText(v.origin), '\n')
	for _, member := range v.members {
		if signature, exists := signatures[member.id]; exists {
			field := append(binary.BigEndian.AppendUint32(nil, member.key.KeyHash()), signature...)
			encoded = fmt.Appendf(encoded, "— %s %s\n", member.key.Name(), base64.StdEncoding.EncodeToString(field))
		}
	}
	return encoded
}

// OpenNote returns the checkpoint in a note that a majority of the members
// signed and that is encoded exactly as EncodeNote encodes it.
func (v *Verifier) OpenNote(encoded []byte) (Checkpoint, error) {
	opened, err := note.Open(encoded, v.keys)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("%w: %w", ErrInvalidCheckpoint, err)
	}
	checkpoint, err := parseCheckpointText(opened.Text, v.origin)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("%w: %w", ErrInvalidCheckpoint, err)
	}
	signatures := make(map[NodeID][]byte, len(opened.Sigs))
	for _, verified := range opened.Sigs {
		field, err := base64.StdEncoding.DecodeString(verified.Base64)
		if err != nil {
			return Checkpoint{}, fmt.Errorf("%w: signature of %s: %w", ErrInvalidCheckpoint, verified.Name, err)
		}
		index := slices.IndexFunc(v.members, func(member memberKey) bool { return member.key.Name() == verified.Name })
		signatures[v.members[index].id] = field[keyHashBytes:]
	}
	if majority := len(v.members)/2 + 1; len(signatures) < majority {
		return Checkpoint{}, fmt.Errorf("%w: version %d is signed by %d of %d members, expected at least %d",
			ErrInvalidCheckpoint, checkpoint.Version, len(signatures), len(v.members), majority)
	}
	if !bytes.Equal(encoded, v.EncodeNote(checkpoint, signatures)) {
		return Checkpoint{}, fmt.Errorf("%w: note of version %d is not in the canonical encoding", ErrInvalidCheckpoint, checkpoint.Version)
	}
	return checkpoint, nil
}
