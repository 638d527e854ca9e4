package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/ledger"
)

// Identity ties a data directory to one member of one cluster.
type Identity struct {
	// FormatVersion is the node's minimum cluster version. Every release reads it
	// before any other file of the directory, and exits if it is too high.
	FormatVersion int           `json:"format_version"`
	ClusterName   string        `json:"cluster_name"`
	LedgerID      string        `json:"ledger_id"`
	NodeID        ledger.NodeID `json:"node_id"`
	// GenesisHash is that of the trust.json with which a replica has opened the directory. Earlier releases omit it.
	GenesisHash string `json:"genesis_hash,omitempty"`
}

// ReadIdentity decodes the identity file of a data directory.
func ReadIdentity(directory string) (identity Identity, err error) {
	content, err := os.ReadFile(filepath.Join(directory, IdentityFileName))
	if err == nil {
		err = json.Unmarshal(content, &identity)
	}
	if err == nil {
		_, err = checkedjson.Verify(content)
	}
	return identity, err
}

// IdentityFile is identity.json. It implements cluster.MinClusterVersion.
type IdentityFile struct {
	directory string
	// member has no FormatVersion and no GenesisHash.
	member      Identity
	genesisHash string
	// mutex orders the uses of the file. minVersion rises only after the file's.
	mutex      sync.Mutex
	minVersion atomic.Uint32
	// storedGenesisHash is empty or genesisHash.
	storedGenesisHash string
}

// NewIdentityFile returns the file that member nodeID expects in directory. It does no I/O.
func NewIdentityFile(directory string, genesis *ledger.Genesis, nodeID ledger.NodeID) *IdentityFile {
	f := &IdentityFile{directory: directory, member: Identity{ClusterName: genesis.Name, LedgerID: genesis.LedgerID, NodeID: nodeID}}
	f.genesisHash = genesis.ComputeHash().String()
	f.minVersion.Store(uint32(genesis.GetClusterVersion()))
	return f
}

func (f *IdentityFile) getPath() string {
	return filepath.Join(f.directory, IdentityFileName)
}

// CheckOrCreate returns an error unless this binary may open the directory as this member.
func (f *IdentityFile) CheckOrCreate() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	actual, err := ReadIdentity(f.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(f.writeVersion(f.GetMinClusterVersion()), durable.SyncDirectory(vfs.Default, filepath.Join(f.directory, "..")))
	}
	expected := f.member
	expected.FormatVersion, expected.GenesisHash = actual.FormatVersion, actual.GenesisHash
	_, isReadError := errors.AsType[*fs.PathError](err)
	switch {
	case isReadError:
		// The file may be intact.
		return fmt.Errorf("read the identity of the data directory: %w", err)
	case err != nil && actual.FormatVersion > int(ledger.MaxClusterVersion):
		return fmt.Errorf("read %s: %w; it has format version %d, and this release reads 1 to %d: use a newer ledgerkv if one has run here, and otherwise delete that file",
			f.getPath(), err, actual.FormatVersion, ledger.MaxClusterVersion)
	case err != nil:
		return fmt.Errorf("read %s: %w; if this is node %d's data directory, delete that file and start again", f.getPath(), err, expected.NodeID)
	case actual.FormatVersion < 1 || actual.FormatVersion > int(ledger.MaxClusterVersion):
		return fmt.Errorf("data directory %s has format version %d, and this release reads 1 to %d: use a newer ledgerkv", f.directory, actual.FormatVersion, ledger.MaxClusterVersion)
	case actual != expected:
		return fmt.Errorf("data directory %s belongs to node %d of cluster %q (ledger %.32q), but the configuration is for node %d of cluster %q (ledger %q)",
			f.directory, actual.NodeID, actual.ClusterName, actual.LedgerID, expected.NodeID, expected.ClusterName, expected.LedgerID)
	case actual.GenesisHash != "" && actual.GenesisHash != f.genesisHash:
		return fmt.Errorf("trust.json has changed since data directory %s was last used: its genesis hash is %.16s, expected %.16s. "+
			"Copy trust.json from another node; if it already equals theirs, restart this node with an empty data directory", f.directory, f.genesisHash, actual.GenesisHash)
	}
	f.storedGenesisHash = actual.GenesisHash
	f.minVersion.Store(max(f.minVersion.Load(), uint32(actual.FormatVersion)))
	return nil
}

// RecordGenesis makes later starts refuse another trust.json. The caller has compared that file with the ledger's records.
func (f *IdentityFile) RecordGenesis() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.storedGenesisHash != "" {
		return nil
	}
	f.storedGenesisHash = f.genesisHash
	err := f.writeVersion(f.GetMinClusterVersion())
	if err != nil {
		f.storedGenesisHash = ""
	}
	return err
}

func (f *IdentityFile) writeVersion(version ledger.ClusterVersion) error {
	stored := f.member
	stored.FormatVersion, stored.GenesisHash = int(version), f.storedGenesisHash
	content, _ := checkedjson.Marshal(stored)
	if err := durable.ReplaceFile(vfs.Default, f.getPath(), content); err != nil {
		return fmt.Errorf("record minimum cluster version %d: %w", version, err)
	}
	f.minVersion.Store(uint32(version))
	return nil
}

func (f *IdentityFile) GetMinClusterVersion() ledger.ClusterVersion {
	return ledger.ClusterVersion(f.minVersion.Load())
}

func (f *IdentityFile) RaiseMinClusterVersion(version ledger.ClusterVersion) error {
	// A handshake that raises nothing must not wait for a stalled disk.
	if version <= f.GetMinClusterVersion() {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if version <= f.GetMinClusterVersion() {
		return nil
	}
	return f.writeVersion(version)
}
