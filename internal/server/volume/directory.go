package volume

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

// DirectoryOptions configures OpenDirectory.
type DirectoryOptions struct {
	Config        *config.Config
	DataDirectory string
	// RuntimeDirectory holds the sync marker file. Empty selects a directory on tmpfs.
	RuntimeDirectory string
}

// Directory holds the locks on a node's files, and the two files that lie
// outside the data directory in order to detect its loss.
type Directory struct {
	Identity   *datadir.IdentityFile
	SyncMarker *rejoin.SyncMarker
	Host       LastHostFile
	HasJoined  bool
	// markerNamesLedger is false for the joined marker of an earlier release.
	markerNamesLedger bool
	config            *config.Config
	closers           []io.Closer
}

// OpenDirectory creates and locks the data directory. It refuses that of another node, or one that needs a migration.
func OpenDirectory(options DirectoryOptions) (_ *Directory, err error) {
	d := &Directory{Identity: datadir.NewIdentityFile(options.DataDirectory, options.Config.Genesis, options.Config.NodeID), config: options.Config}
	defer func() {
		if err != nil {
			err = errors.Join(err, d.Close())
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
	if err := d.Identity.CheckOrCreate(); err != nil && !durable.IsDiskFull(err) {
		return nil, err
	}
	if err := checkMigrated(options.DataDirectory, d.Identity); err != nil {
		return nil, err
	}
	// The first members of a restored ledger start with data, so an empty disk is a lost one.
	genesis := options.Config.Genesis
	isRestored := genesis.Parent != nil && slices.Contains(genesis.GetMemberIDs(), options.Config.NodeID)
	if d.HasJoined, d.markerNamesLedger, err = d.config.HasJoined(); err != nil {
		return nil, fmt.Errorf("check whether this node has joined before: %w", err)
	}
	d.HasJoined = d.HasJoined || isRestored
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

func (d *Directory) lockFile(path, description string) error {
	lock, err := vfs.Default.Lock(path)
	if err != nil {
		return fmt.Errorf("lock %s: is another ledgerkv process using it? %w", description, err)
	}
	d.closers = append(d.closers, lock)
	return nil
}

func (d *Directory) openSyncMarker(options DirectoryOptions) error {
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
	if d.SyncMarker, err = rejoin.OpenSyncMarker(vfs.Default, path+".witness", bootID); err != nil {
		return err
	}
	d.closers = append(d.closers, d.SyncMarker)
	d.Host, err = newLastHostFile(options.DataDirectory, path+".witness")
	return err
}

// MarkJoined records outside the data directory that the node has joined, so that a later loss of its disk is detected.
func (d *Directory) MarkJoined() error {
	if err := d.Host.recordLocation(); err != nil || d.markerNamesLedger {
		return err
	}
	if err := d.config.MarkJoined(); err != nil && !d.HasJoined {
		return fmt.Errorf("the configuration directory must be writable at first start: %w", err)
	}
	d.HasJoined, d.markerNamesLedger = true, true
	return nil
}

// Close releases the locks.
func (d *Directory) Close() (err error) {
	for _, closer := range d.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}
