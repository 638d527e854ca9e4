// Package config loads the directory that configures one node:
// config.toml, a copy of the cluster's trust.json, and the node's keys and certificates.
//
// The files refer to no path outside their directory, so it can be moved to
// another host. Parameters that determine ledger bytes are in trust.json only.
package config

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/base/textfile"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/ledger"
)

const (
	FileName           = "config.toml"
	TrustFileName      = "trust.json"
	SigningKeyFileName = "signing.key"

	maxFileBytes = 1 << 20
)

// Config is the validated configuration of one node.
type Config struct {
	// Directory is the absolute path of the directory that holds config.toml.
	Directory string
	// FileName is that of config.toml, which may have another name.
	FileName string
	NodeID   ledger.NodeID
	// Members includes this node and is in ascending order of ID. It lists the
	// members when the node was created; ListNodes gives the current ones.
	Members []Member
	// KnownMembership and IsRemoved are what the node had learned when it last ran.
	KnownMembership rejoin.KnownMembership
	IsRemoved       bool
	// HasUnownedRemovedMarker is set if an earlier node left a marker that a later Load would take for this node's.
	HasUnownedRemovedMarker bool
	// HasMembershipChecksum is false if an earlier release wrote KnownMembership.
	HasMembershipChecksum bool
	// Insecure selects plain HTTP without authentication on both ports.
	Insecure bool
	// IsMemoryBudgetSet is false for the default, which grows with the store.
	IsMemoryBudgetSet    bool
	MemoryBudgetBytes    int64
	WALRetentionBytes    int64
	WALRetentionDuration time.Duration
	ScrubBytesPerSecond  int64
	TombstoneLimit       uint64
	Placement            cluster.Placement
	// Archive is nil without an [archive] section.
	Archive *Archive
	Genesis *ledger.Genesis
	Signer  *ledger.Signer
	// CacheSecret is derived from the signing key, and protects the caches in the data directory.
	CacheSecret []byte
	// Standby is nil unless the node waits for a promotion. Genesis is then Standby.Successor.
	Standby *Standby
}

// GetMember returns the member with id.
func (c *Config) GetMember(id ledger.NodeID) (Member, bool) {
	index := slices.IndexFunc(c.Members, func(member Member) bool { return member.ID == id })
	if index < 0 {
		return Member{}, false
	}
	return c.Members[index], true
}

// Load reads the config.toml at path, and the trust.json and signing key beside
// it, and checks that all three describe the same node and cluster.
func Load(path string) (*Config, error) {
	source, err := readDocument(path)
	if err != nil {
		return nil, err
	}
	config, err := source.loadPublicFiles()
	if err != nil {
		return nil, err
	}
	keyPath := filepath.Join(config.Directory, SigningKeyFileName)
	key, err := ReadTextFile(keyPath)
	if err != nil {
		return nil, fmt.Errorf("read signing key: %w", err)
	}
	if config.Signer, err = ledger.NewSigner(config.Genesis, strings.TrimSpace(string(key))); err != nil {
		return nil, fmt.Errorf("check %s against %s: %w", keyPath, GetTrustPath(config.Directory), err)
	}
	if owner := config.Signer.GetNodeID(); owner != config.NodeID {
		return nil, source.newKeyError("node_id", fmt.Errorf("is %d, but %s belongs to node %d", config.NodeID, keyPath, owner))
	}
	secret := sha256.Sum256([]byte("ledgerkv cache secret\n" + strings.TrimSpace(string(key))))
	config.CacheSecret = secret[:]
	return config, nil
}

// LoadWithoutSigner is Load for a copy of a node directory whose keys may have been deleted. Signer is nil.
func LoadWithoutSigner(path string) (*Config, error) {
	source, err := readDocument(path)
	if err != nil {
		return nil, err
	}
	return source.loadPublicFiles()
}

func readDocument(path string) (document, error) {
	content, err := ReadTextFile(path)
	if err != nil {
		return document{}, fmt.Errorf("read configuration: %w", err)
	}
	return document{path: path, content: content}, nil
}

func (d document) loadPublicFiles() (*Config, error) {
	config, err := d.parseConfig()
	if err != nil {
		return nil, err
	}
	if config.Directory, err = filepath.Abs(filepath.Dir(d.path)); err != nil {
		return nil, fmt.Errorf("resolve the directory of %s: %w", d.path, err)
	}

	config.FileName = filepath.Base(d.path)
	if err := config.loadLedgerFiles(); err != nil {
		return nil, err
	}
	if err := config.loadMembershipFiles(); err != nil {
		return nil, err
	}
	if !config.hasValidMemberIDs() {
		return nil, d.newKeyError("members", fmt.Errorf("IDs are %v, but %s lists %v; only added and removed members may differ", GetMemberIDs(config.Members), GetTrustPath(config.Directory), config.Genesis.GetMemberIDs()))
	}
	return config, nil
}

// LoadGenesis reads the trust.json of a cluster directory or a node directory.
func LoadGenesis(directory string) (*ledger.Genesis, error) {
	path := GetTrustPath(directory)
	content, err := readLimitedText(path, ledger.MaxTrustFileBytes)
	if err != nil {
		return nil, fmt.Errorf("read trust file: %w", err)
	}
	genesis, err := ledger.ParseGenesis(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, nil
}

// GetTrustPath returns the path of trust.json in a cluster or node directory.
func GetTrustPath(directory string) string {
	return filepath.Join(directory, TrustFileName)
}

// GetNodeDirectory returns the directory of node id in a cluster directory.
func GetNodeDirectory(clusterDirectory string, id ledger.NodeID) string {
	return filepath.Join(clusterDirectory, fmt.Sprintf("node-%d", id))
}

// GetConfigPath returns the path of the config.toml of node id in a cluster directory.
func GetConfigPath(clusterDirectory string, id ledger.NodeID) string {
	return filepath.Join(GetNodeDirectory(clusterDirectory, id), FileName)
}

// ReadTextFile returns the content of a small file without its byte order mark.
func ReadTextFile(path string) ([]byte, error) {
	return readLimitedText(path, maxFileBytes)
}

func readLimitedText(path string, maxBytes int) ([]byte, error) {
	content, err := textfile.ReadLimited(path, maxBytes)
	if err != nil {
		return nil, err
	}
	if bytes.HasPrefix(content, []byte{0xff, 0xfe}) || bytes.HasPrefix(content, []byte{0xfe, 0xff}) {
		return nil, fmt.Errorf("%s is encoded as UTF-16, expected UTF-8", path)
	}
	return bytes.TrimPrefix(content, []byte("\ufeff")), nil
}
