package node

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

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/ledger"
)

// identity ties a data directory to one member of one cluster.
type identity struct {
	// FormatVersion is the node's minimum cluster version. Every release reads it
	// before any other file of the directory, and exits if it is too high.
	FormatVersion int           `json:"format_version"`
	ClusterName   string        `json:"cluster_name"`
	LedgerID      string        `json:"ledger_id"`
	NodeID        ledger.NodeID `json:"node_id"`
}

// identityFile is identity.json. It implements cluster.MinClusterVersion.
type identityFile struct {
	directory string
	// member has no FormatVersion.
	member identity
	// mutex orders the uses of the file. minVersion rises only after the file's.
	mutex      sync.Mutex
	minVersion atomic.Uint32
}

func newIdentityFile(options Options) *identityFile {
	genesis := options.Config.Genesis
	f := &identityFile{directory: options.DataDirectory, member: identity{ClusterName: genesis.Name, LedgerID: genesis.LedgerID, NodeID: options.Config.NodeID}}
	f.minVersion.Store(uint32(genesis.GetClusterVersion()))
	return f
}

func (f *identityFile) getPath() string {
	return filepath.Join(f.directory, replica.IdentityFileName)
}

// checkOrCreate returns an error unless this binary may open the directory as this member.
func (f *identityFile) checkOrCreate() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	content, err := os.ReadFile(f.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(f.writeVersion(f.GetMinClusterVersion()), durable.SyncDirectory(vfs.Default, filepath.Join(f.directory, "..")))
	}
	var actual identity
	if err == nil {
		err = json.Unmarshal(content, &actual)
	}
	expected := f.member
	expected.FormatVersion = actual.FormatVersion
	switch {
	case err != nil:
		return fmt.Errorf("read %s: %w; if this is node %d's data directory, delete that file and start again", f.getPath(), err, expected.NodeID)
	case actual.FormatVersion < 1 || actual.FormatVersion > int(ledger.MaxClusterVersion):
		return fmt.Errorf("data directory %s has format version %d, and this release reads 1 to %d: use a newer ledgerkv", f.directory, actual.FormatVersion, ledger.MaxClusterVersion)
	case actual != expected:
		return fmt.Errorf("data directory %s belongs to node %d of cluster %q (ledger %.32q), but the configuration is for node %d of cluster %q (ledger %q)",
			f.directory, actual.NodeID, actual.ClusterName, actual.LedgerID, expected.NodeID, expected.ClusterName, expected.LedgerID)
	}
	f.minVersion.Store(max(f.minVersion.Load(), uint32(actual.FormatVersion)))
	return nil
}

func (f *identityFile) writeVersion(version ledger.ClusterVersion) error {
	stored := f.member
	stored.FormatVersion = int(version)
	content, _ := json.Marshal(stored)
	if err := durable.ReplaceFile(vfs.Default, f.getPath(), append(content, '\n')); err != nil {
		return fmt.Errorf("record minimum cluster version %d: %w", version, err)
	}
	f.minVersion.Store(uint32(version))
	return nil
}

func (f *identityFile) GetMinClusterVersion() ledger.ClusterVersion {
	return ledger.ClusterVersion(f.minVersion.Load())
}

func (f *identityFile) RaiseMinClusterVersion(version ledger.ClusterVersion) error {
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
