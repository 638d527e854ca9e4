package ledger

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"
	"golang.org/x/mod/sumdb/note"
)

const (
	// FormatVersion is the format version of a new genesis record, which is the
	// ClusterVersion that its ledger starts at. This package also reads every lower one.
	FormatVersion = int(MaxClusterVersion)
	// DefaultChunkSizeBytes is the default limit on the size of a sealed chunk.
	DefaultChunkSizeBytes = 64 << 20
	// DefaultSnapshotInterval is the default number of versions between snapshots.
	DefaultSnapshotInterval = 50_000
	// MaxGenesisBytes bounds the payload of a genesis record, which holds the handovers of every ancestor.
	MaxGenesisBytes = MaxRecordBytes - 1<<10
	// MaxTrustFileBytes bounds trust.json, which adds indentation to that payload.
	MaxTrustFileBytes = 16 << 20

	minChunkSizeBytes   = 1 << 10
	maxChunkSizeBytes   = 1 << 30
	minSnapshotInterval = 2
	maxMemberCount      = 100 // The number of signatures that a signed note can hold.
	ledgerIDBytes       = 16
	encodedKeyBytes     = 44
)

// ErrUnsupportedFormat reports intact data in a format version that this package cannot read.
var ErrUnsupportedFormat = errors.New("unsupported ledger format")

// maxNameLength limits the characters of a cluster name.
const maxNameLength = 64

var (
	// A counted repetition of these classes takes 9 ms to compile, at every process start.
	namePattern     = regexp.MustCompile(`^[\pL\pN._-]+$`)
	ledgerIDPattern = regexp.MustCompile(`^[0-9a-f]{32}$`)
)

// Member is a node that signs checkpoints.
type Member struct {
	ID NodeID `json:"id"`
	// PublicKey is a signed-note verifier key.
	PublicKey string `json:"public_key"`
}

// Genesis holds the parameters of a ledger. Its compact JSON is the payload of
// the first record; trust.json is the same JSON, indented.
type Genesis struct {
	FormatVersion int    `json:"format_version"`
	Name          string `json:"name"`
	// LedgerID is 32 random lowercase hexadecimal digits.
	LedgerID         string    `json:"ledger_id"`
	CreatedAt        Timestamp `json:"created_at"`
	ChunkSizeBytes   int64     `json:"chunk_size_bytes"`
	SnapshotInterval Version   `json:"snapshot_interval"`
	// Members is in ascending order of ID.
	Members []Member `json:"members"`
	// Parent is nil unless the ledger was restored or recovered from another.
	Parent *Parent `json:"parent,omitempty"`
}

// NewGenesis creates the parameters of a new ledger, and returns them with each
// member's signed-note signer key. The ledger ID and the keys come from random.
func NewGenesis(name string, chunkSizeBytes int64, snapshotInterval Version, memberIDs []NodeID,
	createdAt Timestamp, random io.Reader,
) (*Genesis, map[NodeID]string, error) {
	var ledgerID [ledgerIDBytes]byte
	if _, err := io.ReadFull(random, ledgerID[:]); err != nil {
		return nil, nil, fmt.Errorf("generate ledger ID: %w", err)
	}
	genesis := &Genesis{
		FormatVersion:    FormatVersion,
		Name:             name,
		LedgerID:         hex.EncodeToString(ledgerID[:]),
		CreatedAt:        createdAt,
		ChunkSizeBytes:   chunkSizeBytes,
		SnapshotInterval: snapshotInterval,
	}
	signerKeys := make(map[NodeID]string, len(memberIDs))
	for _, id := range slices.Sorted(slices.Values(memberIDs)) {
		member, signerKey, err := genesis.GenerateMember(id, random)
		if err != nil {
			return nil, nil, err
		}
		signerKeys[id] = signerKey
		genesis.Members = append(genesis.Members, member)
	}
	if err := genesis.Validate(); err != nil {
		return nil, nil, err
	}
	return genesis, signerKeys, nil
}

// GenerateMember returns a member of this ledger with a new key pair, and its signed-note signer key.
func (g *Genesis) GenerateMember(id NodeID, random io.Reader) (Member, string, error) {
	signerKey, publicKey, err := note.GenerateKey(random, g.getKeyName(id))
	if err != nil {
		return Member{}, "", fmt.Errorf("generate signing key of member %d: %w", id, err)
	}
	return Member{ID: id, PublicKey: publicKey}, signerKey, nil
}

// ParseGenesis parses and validates trust.json or the payload of a genesis record.
func ParseGenesis(data []byte) (*Genesis, error) {
	if len(data) > MaxTrustFileBytes {
		return nil, fmt.Errorf("parse genesis: size is %d bytes, expected at most %d", len(data), MaxTrustFileBytes)
	}
	// The version is read first because a newer format may have other fields.
	var envelope struct {
		FormatVersion int `json:"format_version"`
	}
	if err := json.Unmarshal(data, &envelope); err != nil {
		return nil, fmt.Errorf("parse genesis: %w", err)
	}
	if err := checkFormatVersion(envelope.FormatVersion, FormatVersion); err != nil {
		return nil, fmt.Errorf("parse genesis: %w", err)
	}
	// encoding/json would keep the last of two equal fields, where a reader of the file may see the first.
	genesis := &Genesis{}
	err := jsonv2.Unmarshal(data, genesis, jsonv2.RejectUnknownMembers(true))
	if semantic, found := errors.AsType[*jsonv2.SemanticError](err); found && errors.Is(err, jsonv2.ErrUnknownName) {
		err = fmt.Errorf("unknown field %.128q", semantic.JSONPointer.LastToken())
	}
	if err != nil {
		return nil, fmt.Errorf("parse genesis: %w", err)
	}
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("parse genesis: %w", err)
	}
	return genesis, nil
}

func checkFormatVersion(formatVersion, maxFormatVersion int) error {
	if formatVersion < 1 || formatVersion > maxFormatVersion {
		return fmt.Errorf("%w: format version is %d, this release supports 1 to %d", ErrUnsupportedFormat, formatVersion, maxFormatVersion)
	}
	return nil
}

// Validate returns an error that names the first invalid parameter.
func (g *Genesis) Validate() error {
	if err := checkFormatVersion(g.FormatVersion, FormatVersion); err != nil {
		return err
	}
	switch {
	case !namePattern.MatchString(g.Name) || utf8.RuneCountInString(g.Name) > maxNameLength:
		return fmt.Errorf("name is %.80q, expected 1 to %d letters, digits, '.', '_' or '-'", g.Name, maxNameLength)
	case !ledgerIDPattern.MatchString(g.LedgerID):
		return fmt.Errorf("ledger ID is %.80q, expected 32 lowercase hexadecimal digits", g.LedgerID)
	case g.CreatedAt < 0:
		return fmt.Errorf("creation time is %d, expected at least 0", g.CreatedAt)
	case g.ChunkSizeBytes < minChunkSizeBytes || g.ChunkSizeBytes > maxChunkSizeBytes:
		return fmt.Errorf("chunk size is %d bytes, expected %d to %d", g.ChunkSizeBytes, minChunkSizeBytes, maxChunkSizeBytes)
	case g.SnapshotInterval < minSnapshotInterval:
		return fmt.Errorf("snapshot interval is %d, expected at least %d", g.SnapshotInterval, minSnapshotInterval)
	case len(g.Members) == 0 || len(g.Members) > maxMemberCount:
		return fmt.Errorf("member count is %d, expected 1 to %d", len(g.Members), maxMemberCount)
	}
	if g.Parent != nil {
		if err := g.Parent.checkLink(g); err != nil {
			return err
		}
	}
	return g.validateMembers(g.Members)
}

func (g *Genesis) validateMembers(members []Member) error {
	var previousID NodeID
	keyOwners := make(map[string]NodeID, len(members))
	for _, member := range members {
		if member.ID <= previousID {
			return fmt.Errorf("member ID %d is invalid: IDs start at 1, are distinct and ascend", member.ID)
		}
		previousID = member.ID
		verifier, err := note.NewVerifier(member.PublicKey)
		if err != nil {
			return fmt.Errorf("public key of member %d: %w", member.ID, err)
		}
		if expected := g.getKeyName(member.ID); verifier.Name() != expected {
			return fmt.Errorf("public key of member %d has name %.200q, expected %q", member.ID, verifier.Name(), expected)
		}
		// A key under two names would count twice towards a majority.
		keyData := strings.SplitN(member.PublicKey, "+", 3)[2]
		if len(keyData) != encodedKeyBytes {
			// The base64 decoder skips line ends, which would give one key several spellings.
			return fmt.Errorf("public key of member %d has %d characters of key data, expected %d", member.ID, len(keyData), encodedKeyBytes)
		}
		if owner, exists := keyOwners[keyData]; exists {
			return fmt.Errorf("members %d and %d have the same public key", owner, member.ID)
		}
		keyOwners[keyData] = member.ID
	}
	return nil
}

// GetRecord returns the genesis record.
func (g *Genesis) GetRecord() Record {
	payload, err := json.Marshal(g)
	if err != nil {
		panic(fmt.Sprintf("encode genesis, which holds only strings and integers: %v", err))
	}
	return Record{Kind: KindGenesis, ID: g.GetID(), Time: g.CreatedAt, Payload: payload}
}

// ComputeHash returns the SHA-256 of the genesis record's payload, which covers every parameter.
func (g *Genesis) ComputeHash() Hash {
	return sha256.Sum256(g.GetRecord().Payload)
}

// GetMemberIDs returns the members' IDs in ascending order.
func (g *Genesis) GetMemberIDs() []NodeID {
	ids := make([]NodeID, len(g.Members))
	for index, member := range g.Members {
		ids[index] = member.ID
	}
	return ids
}

// getOrigin returns the first line of the ledger's checkpoints.
func (g *Genesis) getOrigin() string {
	return "ledgerkv/" + g.Name + "/" + g.LedgerID
}

func (g *Genesis) getKeyName(id NodeID) string {
	return fmt.Sprintf("%s/node-%d", g.getOrigin(), id)
}
