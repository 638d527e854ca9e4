package ledger

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
)

// Signer signs checkpoints as one member. It is safe for concurrent use.
type Signer struct {
	nodeID    NodeID
	origin    string
	key       note.Signer
	publicKey string
}

// NewSigner returns the Signer of the member that owns signerKey. The key of a
// member that joined after genesis is checked for its name only.
func NewSigner(genesis *Genesis, signerKey string) (*Signer, error) {
	key, err := note.NewSigner(signerKey)
	if err != nil {
		return nil, fmt.Errorf("parse signing key: %w", err)
	}
	// note.NewSigner has checked the encoding: five fields, the last a type byte and the seed.
	seed, _ := base64.StdEncoding.DecodeString(strings.SplitN(signerKey, "+", 5)[4])
	_, publicKey, err := note.GenerateKey(bytes.NewReader(seed[1:]), key.Name())
	if err != nil {
		return nil, fmt.Errorf("derive the public key: %w", err)
	}
	id, err := strconv.ParseUint(key.Name()[strings.LastIndex(key.Name(), "-")+1:], 10, 64)
	signer := &Signer{nodeID: NodeID(id), origin: genesis.getOrigin(), key: key, publicKey: publicKey}
	membership := genesis.GetMembership()
	node, _ := membership.GetNode(signer.nodeID)
	if err != nil || key.Name() != genesis.getKeyName(signer.nodeID) || signer.nodeID <= membership.HighestID && publicKey != node.PublicKey {
		return nil, fmt.Errorf("signing key %.200q belongs to no member of ledger %s", key.Name(), genesis.LedgerID)
	}
	return signer, nil
}

// GetNodeID returns the member that owns the key.
func (s *Signer) GetNodeID() NodeID {
	return s.nodeID
}

// GetPublicKey returns the signed-note verifier key.
func (s *Signer) GetPublicKey() string {
	return s.publicKey
}

// SignCheckpoint returns the Ed25519 signature of checkpoint. The caller must
// have computed the root from its own committed ledger.
func (s *Signer) SignCheckpoint(checkpoint Checkpoint) []byte {
	return s.signText(checkpoint.formatText(s.origin))
}

func (s *Signer) signText(text []byte) []byte {
	signature, err := s.key.Sign(text)
	if err != nil {
		panic(fmt.Sprintf("sign %q with an in-memory Ed25519 key: %v", text, err))
	}
	return signature
}
