package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/ledger"
)

const (
	dataFormatVersion = 1

	// The joined marker lies beside config.toml, on another volume than the data.
	joinedFileName = "joined"
	joinedFileText = "This node has joined its cluster. While this file exists, an empty data directory never starts a new ledger.\n"
)

// identity ties a data directory to one member of one cluster.
type identity struct {
	FormatVersion int           `json:"format_version"`
	ClusterName   string        `json:"cluster_name"`
	LedgerID      string        `json:"ledger_id"`
	NodeID        ledger.NodeID `json:"node_id"`
}

// dataDirectory holds the locks on a node's files, and the two files that lie
// outside the data directory in order to detect its loss.
type dataDirectory struct {
	witness    *rejoin.Witness
	hasJoined  bool
	joinedPath string
	closers    []io.Closer
}

func openDataDirectory(options Options) (_ *dataDirectory, err error) {
	d := &dataDirectory{joinedPath: filepath.Join(options.Config.Directory, joinedFileName)}
	defer func() {
		if err != nil {
			err = errors.Join(err, d.close())
		}
	}()
	if err := os.MkdirAll(options.DataDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	if err := d.lockFile(filepath.Join(options.DataDirectory, replica.LockFileName), "data directory "+options.DataDirectory); err != nil {
		return nil, err
	}
	if err := checkIdentity(options); err != nil && !durable.IsDiskFull(err) {
		return nil, err
	}
	// The first members of a restored ledger start with data, so an empty disk is a lost one.
	genesis := options.Config.Genesis
	isRestored := genesis.Parent != nil && slices.Contains(genesis.GetMemberIDs(), options.Config.NodeID)
	if _, err := os.Stat(d.joinedPath); err == nil || isRestored {
		d.hasJoined = true
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("check whether this node has joined before: %w", err)
	}
	return d, d.openWitness(options)
}

func (d *dataDirectory) lockFile(path, description string) error {
	lock, err := vfs.Default.Lock(path)
	if err != nil {
		return fmt.Errorf("lock %s: is another ledgerkv process using it? %w", description, err)
	}
	d.closers = append(d.closers, lock)
	return nil
}

func checkIdentity(options Options) error {
	genesis := options.Config.Genesis
	expected := identity{FormatVersion: dataFormatVersion, ClusterName: genesis.Name, LedgerID: genesis.LedgerID, NodeID: options.Config.NodeID}
	path := filepath.Join(options.DataDirectory, replica.IdentityFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		content, _ = json.Marshal(expected)
		return errors.Join(durable.ReplaceFile(vfs.Default, path, append(content, '\n')), durable.SyncDirectory(vfs.Default, filepath.Join(options.DataDirectory, "..")))
	}
	var actual identity
	if err == nil {
		err = json.Unmarshal(content, &actual)
	}
	switch {
	case err != nil:
		return fmt.Errorf("read %s: %w; if this is node %d's data directory, delete that file and start again", path, err, expected.NodeID)
	case actual.FormatVersion != dataFormatVersion:
		return fmt.Errorf("data directory %s has format version %d, and this release reads %d: use a newer ledgerkv", options.DataDirectory, actual.FormatVersion, dataFormatVersion)
	case actual != expected:
		return fmt.Errorf("data directory %s belongs to node %d of cluster %q (ledger %.32q), but the configuration is for node %d of cluster %q (ledger %q)",
			options.DataDirectory, actual.NodeID, actual.ClusterName, actual.LedgerID, expected.NodeID, expected.ClusterName, expected.LedgerID)
	}
	return nil
}

func (d *dataDirectory) openWitness(options Options) error {
	directory := options.RuntimeDirectory
	if directory == "" {
		directory = filepath.Join(getVolatileDirectory(), fmt.Sprintf("ledgerkv-%d", os.Geteuid()))
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create the runtime directory: %w", err)
	}
	// Whoever can replace the witness can make an old disk look current.
	if info, err := os.Stat(directory); err != nil {
		return fmt.Errorf("inspect the runtime directory: %w", err)
	} else if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != os.Geteuid() && owner != 0 {
		return fmt.Errorf("runtime directory %s belongs to user %d; choose another with --runtime-dir", directory, owner)
	}
	bootID, err := readBootID()
	if err != nil {
		return fmt.Errorf("read the boot ID: %w", err)
	}
	path := filepath.Join(directory, fmt.Sprintf("%s-%d", options.Config.Genesis.LedgerID, options.Config.NodeID))
	if err := d.lockFile(path+".lock", fmt.Sprintf("the identity of node %d", options.Config.NodeID)); err != nil {
		return err
	}
	if d.witness, err = rejoin.OpenWitness(vfs.Default, path+".witness", bootID); err != nil {
		return err
	}
	d.closers = append(d.closers, d.witness)
	return nil
}

func (d *dataDirectory) markJoined() error {
	if d.hasJoined {
		return nil
	}
	if err := durable.ReplaceFile(vfs.Default, d.joinedPath, []byte(joinedFileText)); err != nil {
		return fmt.Errorf("the configuration directory must be writable at first start: %w", err)
	}
	d.hasJoined = true
	return nil
}

func (d *dataDirectory) close() (err error) {
	for _, closer := range d.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}
