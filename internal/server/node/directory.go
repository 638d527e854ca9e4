package node

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/replication/rejoin"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

// dataDirectory holds the locks on a node's files, and the two files that lie
// outside the data directory in order to detect its loss.
type dataDirectory struct {
	identity   *datadir.IdentityFile
	syncMarker *rejoin.SyncMarker
	host       lastHostFile
	hasJoined  bool
	// markerNamesLedger is false for the joined marker of an earlier release.
	markerNamesLedger bool
	config            *config.Config
	closers           []io.Closer
}

func openDataDirectory(options Options) (_ *dataDirectory, err error) {
	d := &dataDirectory{identity: datadir.NewIdentityFile(options.DataDirectory, options.Config.Genesis, options.Config.NodeID), config: options.Config}
	defer func() {
		if err != nil {
			err = errors.Join(err, d.close())
		}
	}()
	if err := os.MkdirAll(options.DataDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	if err := d.lockFile(filepath.Join(options.DataDirectory, datadir.LockFileName), "data directory "+options.DataDirectory); err != nil {
		return nil, err
	}
	if err := checkSingleMount(options.DataDirectory); err != nil {
		return nil, err
	}
	if err := d.identity.CheckOrCreate(); err != nil && !durable.IsDiskFull(err) {
		return nil, err
	}
	if err := checkMigrated(options.DataDirectory, d.identity); err != nil {
		return nil, err
	}
	// The first members of a restored ledger start with data, so an empty disk is a lost one.
	genesis := options.Config.Genesis
	isRestored := genesis.Parent != nil && slices.Contains(genesis.GetMemberIDs(), options.Config.NodeID)
	if d.hasJoined, d.markerNamesLedger, err = d.config.HasJoined(); err != nil {
		return nil, fmt.Errorf("check whether this node has joined before: %w", err)
	}
	d.hasJoined = d.hasJoined || isRestored
	if d.config.HasUnownedRemovedMarker {
		if err := os.Remove(d.config.GetRemovedMarkerPath()); err != nil {
			return nil, fmt.Errorf("delete the marker of an earlier node: %w", err)
		}
	}
	return d, d.openSyncMarker(options)
}

// checkSingleMount refuses a data directory within which files cannot be linked or renamed.
func checkSingleMount(dataDirectory string) error {
	const absentName = "mount-probe"
	for _, name := range []string{datadir.LedgerDirectoryName, datadir.StoreDirectoryName, datadir.SnapshotsDirectoryName} {
		// Linux compares the mounts before it looks for the file. Device numbers would not reveal a bind mount.
		path := filepath.Join(dataDirectory, name)
		if err := os.Rename(filepath.Join(path, absentName), filepath.Join(dataDirectory, absentName)); errors.Is(err, syscall.EXDEV) {
			return fmt.Errorf("%s is on another mount than the data directory %s, which must be one file system; move its files there", path, dataDirectory)
		}
	}
	return nil
}

func (d *dataDirectory) lockFile(path, description string) error {
	lock, err := vfs.Default.Lock(path)
	if err != nil {
		return fmt.Errorf("lock %s: is another ledgerkv process using it? %w", description, err)
	}
	d.closers = append(d.closers, lock)
	return nil
}

func (d *dataDirectory) openSyncMarker(options Options) error {
	directory := options.RuntimeDirectory
	if directory == "" {
		directory = filepath.Join(getVolatileDirectory(), fmt.Sprintf("ledgerkv-%d", os.Geteuid()))
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return fmt.Errorf("create the runtime directory: %w", err)
	}
	// Whoever can replace the sync marker can make an old disk look current.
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
	if d.syncMarker, err = rejoin.OpenSyncMarker(vfs.Default, path+".witness", bootID); err != nil {
		return err
	}
	d.closers = append(d.closers, d.syncMarker)
	d.host, err = newLastHostFile(options.DataDirectory, path+".witness")
	return err
}

func (d *dataDirectory) markJoined() error {
	if err := d.host.recordLocation(); err != nil || d.markerNamesLedger {
		return err
	}
	if err := d.config.MarkJoined(); err != nil && !d.hasJoined {
		return fmt.Errorf("the configuration directory must be writable at first start: %w", err)
	}
	d.hasJoined, d.markerNamesLedger = true, true
	return nil
}

func (d *dataDirectory) close() (err error) {
	for _, closer := range d.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}
