// Package succession defines how a ledger names, in advance, the key that may appoint its
// successor, and the statement with which that key does so. docs/internals/ledger-format.md has the formats.
//
// Invariant: a node stops serving its ledger, and a client leaves it, only for a statement
// that names that ledger and has the signature of the key in the ledger's Settings. A node also
// accepts that of a former key, but only in the answer of a registered standby.
package succession

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/ledger"
)

const (
	// SettingsKey is the system key whose value is the JSON of Settings.
	SettingsKey = ledger.SystemKeyPrefix + "succession"
	// FenceKey is the system key that, while its value is not empty, keeps the leader from deciding any other request.
	// The value is that of Fence.Encode. A value from an ancestor has no effect.
	FenceKey = ledger.SystemKeyPrefix + "fence"

	// AnnouncementHeader holds an Announcement in a response.
	AnnouncementHeader = "Ledger-Succession"
	// StandbyLedgerHeader holds the ledger that a standby would start, in its response to StatementsPath.
	StandbyLedgerHeader = "Ledger-Standby-Id"
	// StatementsPath answers with a StatementList, without authentication.
	StatementsPath = "/v1/succession"

	// MaxAddressCount keeps the response headers within the 4 KiB that nginx accepts by default.
	MaxAddressCount = 16
	// MaxStatementCount is the number of successions that a client can have missed, and still follow.
	MaxStatementCount = 32
	// MaxFormerKeyCount is the number of replacements of the key that a standby can have missed, and still stop its cluster.
	MaxFormerKeyCount = 32
	// MaxListBytes bounds the JSON of a StatementList.
	MaxListBytes = 1 << 20

	statementPrefix = "ledgerkv-succession-v1"
	proofPrefix     = "ledgerkv-promotion-v1 "

	ledgerIDPattern = `[0-9a-f]{32}`
	addressPattern  = `(?:[\w.-]{1,253}|\[[0-9A-Fa-f:.]{1,45}\]):[0-9]{1,5}`
)

// ErrInvalidStatement reports a statement that is malformed, or that the expected key did not sign.
var ErrInvalidStatement = errors.New("invalid succession statement")

var (
	wholeAddress     = regexp.MustCompile(`^` + addressPattern + `$`)
	wholeLedgerID    = regexp.MustCompile(`^` + ledgerIDPattern + `$`)
	statementPattern = regexp.MustCompile(`^(\S{88}) (` + statementPrefix + ` (` + ledgerIDPattern + `) (` + ledgerIDPattern + `) (\S+) ([0-9a-f]{64})((?: ` + addressPattern + `)+))$`)
)

// PublicKey is the padded base64 of an Ed25519 public key.
type PublicKey string

// GetPublicKey returns the public half of key.
func GetPublicKey(key ed25519.PrivateKey) PublicKey {
	return PublicKey(base64.StdEncoding.EncodeToString(key.Public().(ed25519.PublicKey)))
}

// Validate accepts only the canonical encoding, so that equal keys are equal strings.
func (k PublicKey) Validate() error {
	key, err := base64.StdEncoding.DecodeString(string(k))
	if err != nil || len(key) != ed25519.PublicKeySize || base64.StdEncoding.EncodeToString(key) != string(k) {
		return fmt.Errorf("public_key is %.64q, expected the base64 of %d bytes", string(k), ed25519.PublicKeySize)
	}
	return nil
}

func (k PublicKey) verifyText(text, encodedSignature string) bool {
	key, _ := base64.StdEncoding.DecodeString(string(k)) // The length check covers the error.
	signature, err := base64.StdEncoding.DecodeString(encodedSignature)
	return err == nil && len(key) == ed25519.PublicKeySize && ed25519.Verify(key, []byte(text), signature)
}

func signText(key ed25519.PrivateKey, text string) string {
	return base64.StdEncoding.EncodeToString(ed25519.Sign(key, []byte(text)))
}

// SignProof returns the secret that authorizes the steps of one standby's promotion.
func SignProof(key ed25519.PrivateKey, successorID string) string {
	return signText(key, proofPrefix+successorID)
}

// VerifyProof reports whether proof is the result of SignProof with this key.
func (k PublicKey) VerifyProof(proof, successorID string) bool {
	return k.verifyText(proofPrefix+successorID, proof)
}

// IsLedgerID reports whether text has the form of a ledger ID.
func IsLedgerID(text string) bool {
	return wholeLedgerID.MatchString(text)
}

// ValidateAddresses checks the client addresses of standby nodes.
func ValidateAddresses(addresses []string) error {
	if len(addresses) > MaxAddressCount {
		return fmt.Errorf("there are %d standby addresses, expected at most %d", len(addresses), MaxAddressCount)
	}
	for _, address := range addresses {
		if !wholeAddress.MatchString(address) {
			return fmt.Errorf("standby address is %.300q, expected HOST:PORT", address)
		}
	}
	return nil
}

// Statement says that one ledger has taken the place of another.
type Statement struct {
	PredecessorID string `json:"predecessor_id"`
	SuccessorID   string `json:"successor_id"`
	// LastKeptID is the last record that the successor has kept.
	LastKeptID ledger.TransactionID `json:"last_kept_transaction_id"`
	// GenesisHash is that of the successor's trust.json, in hexadecimal.
	GenesisHash string `json:"genesis_hash"`
	// Addresses are the client addresses of the successor's first members.
	Addresses []string `json:"addresses"`
}

// NewStatement describes the ledger of genesis, which has a parent.
func NewStatement(predecessorID string, genesis *ledger.Genesis, addresses []string) Statement {
	return Statement{
		PredecessorID: predecessorID, SuccessorID: genesis.LedgerID, LastKeptID: genesis.Parent.TransactionID,
		GenesisHash: genesis.ComputeHash().String(), Addresses: addresses,
	}
}

// SignedStatement is one line: a signature, a space, and the text that it signs.
type SignedStatement string

// Sign returns the signed form of s.
func (s Statement) Sign(key ed25519.PrivateKey) SignedStatement {
	text := strings.Join(slices.Concat([]string{statementPrefix, s.PredecessorID, s.SuccessorID, s.LastKeptID.String(), s.GenesisHash}, s.Addresses), " ")
	return SignedStatement(signText(key, text) + " " + text)
}

// Parse returns the statement without verifying its signature.
func (s SignedStatement) Parse() (Statement, error) {
	match := statementPattern.FindStringSubmatch(string(s))
	if match == nil {
		return Statement{}, fmt.Errorf("%w: %.200q does not have the form of %s", ErrInvalidStatement, string(s), statementPrefix)
	}
	id, err := ledger.ParseTransactionID(match[5])
	if err != nil {
		return Statement{}, fmt.Errorf("%w: %w", ErrInvalidStatement, err)
	}
	return Statement{PredecessorID: match[3], SuccessorID: match[4], LastKeptID: id, GenesisHash: match[6], Addresses: strings.Fields(match[7])}, nil
}

// Open returns the statement if key has signed it, and it names a successor of ledger predecessorID.
func (s SignedStatement) Open(key PublicKey, predecessorID string) (Statement, error) {
	statement, err := s.Parse()
	signature, text, _ := strings.Cut(string(s), " ")
	switch {
	case err != nil:
		return Statement{}, err
	case statement.PredecessorID != predecessorID || statement.SuccessorID == predecessorID:
		return Statement{}, fmt.Errorf("%w: it leads from ledger %s to %s, expected from %s to another", ErrInvalidStatement, statement.PredecessorID, statement.SuccessorID, predecessorID)
	case !key.verifyText(text, signature):
		return Statement{}, fmt.Errorf("%w: the succession key %.64q has not signed it", ErrInvalidStatement, string(key))
	}
	return statement, nil
}

// StatementList is the body of a response to StatementsPath.
type StatementList struct {
	// Statements is in order of time.
	Statements []SignedStatement `json:"statements"`
}

// Settings is the value of SettingsKey. A successor inherits it.
type Settings struct {
	PublicKey PublicKey `json:"public_key"`
	// StandbyAddresses are the client addresses at which nodes and clients look for a statement, in the order of their registration.
	StandbyAddresses []string `json:"standby_addresses"`
	// StandbyLedgers maps a standby's addresses to the ID of the ledger that it would start. Release 0.3.0 registers none.
	StandbyLedgers map[string]string `json:"standby_ledger_ids,omitempty"`
	// FormerKeys were replaced while a standby was registered, in order of time. One that has not applied the replacement is promoted with such a key.
	FormerKeys []PublicKey `json:"former_public_keys,omitempty"`
	// Statements lead to this ledger, in order of time.
	Statements []SignedStatement `json:"statements"`
}

// DecodeSettings returns the zero Settings for the empty value of an absent key.
func DecodeSettings(value []byte) (settings Settings, err error) {
	if len(value) > 0 {
		if err = json.Unmarshal(value, &settings); err != nil {
			return Settings{}, fmt.Errorf("decode the succession settings: %w", err)
		}
	}
	return settings, nil
}

// Encode returns the value of SettingsKey.
func (s Settings) Encode() []byte {
	s.StandbyAddresses, s.Statements = append([]string{}, s.StandbyAddresses...), append([]SignedStatement{}, s.Statements...)
	value, _ := json.Marshal(s) // Strings always encode.
	return value
}

// IsOldestStandby reports whether the standby with addresses was registered before every other. Only the removal
// of a stopped standby changes that, so two standbys never both find it true, however far either has followed.
func (s Settings) IsOldestStandby(addresses []string) bool {
	return len(s.StandbyAddresses) > 0 && slices.Contains(addresses, s.StandbyAddresses[0])
}

// SelectStandbyAddresses returns those of addresses that are registered, and not for another standby than the one that would start ledgerID.
func (s Settings) SelectStandbyAddresses(ledgerID string, addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool {
		ownerID := s.StandbyLedgers[address]
		return !slices.Contains(s.StandbyAddresses, address) || ownerID != "" && ownerID != ledgerID
	})
}

// AddStatement returns the settings with which the successor in signed starts. It has no standby yet.
func (s Settings) AddStatement(signed SignedStatement) Settings {
	kept := s.Statements[max(len(s.Statements)-MaxStatementCount+1, 0):]
	return Settings{PublicKey: s.PublicKey, Statements: append(slices.Clone(kept), signed)}
}

// Announcement is what a client needs in order to follow a succession.
type Announcement struct {
	// Version is that of the last write of SettingsKey. It orders the announcements of one ledger.
	Version          ledger.Version
	PublicKey        PublicKey
	StandbyAddresses []string
}

// Format returns the value of AnnouncementHeader.
func (a Announcement) Format() string {
	return strings.Join(slices.Concat([]string{strconv.FormatUint(uint64(a.Version), 10), string(a.PublicKey)}, a.StandbyAddresses), " ")
}

// ParseAnnouncement reverses Announcement.Format.
func ParseAnnouncement(text string) (Announcement, error) {
	fields := strings.Fields(text)
	if len(fields) < 2 {
		return Announcement{}, fmt.Errorf("succession announcement is %.200q, expected a version, a public key and any standby addresses", text)
	}
	version, err := strconv.ParseUint(fields[0], 10, 63)
	announcement := Announcement{Version: ledger.Version(version), PublicKey: PublicKey(fields[1]), StandbyAddresses: fields[2:]}
	if err := errors.Join(err, announcement.PublicKey.Validate(), ValidateAddresses(announcement.StandbyAddresses)); err != nil {
		return Announcement{}, fmt.Errorf("parse the succession announcement: %w", err)
	}
	return announcement, nil
}
