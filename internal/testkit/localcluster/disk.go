package localcluster

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"hubbard.example/ledgerkv/internal/storage/datadir"
)

// GetLedgerDirectory returns the directory of the node's chunk files.
func (n *Node) GetLedgerDirectory() string {
	return filepath.Join(n.DataDirectory, datadir.LedgerDirectoryName)
}

// GetSnapshotDirectory returns the directory of the node's snapshot manifests.
func (n *Node) GetSnapshotDirectory() string {
	return filepath.Join(n.DataDirectory, datadir.SnapshotsDirectoryName)
}

// WipeDisk empties the data directory of a stopped node.
func (n *Node) WipeDisk() error {
	return n.runWhileStopped("wipe the disk of", func() error { return clearDirectory(n.DataDirectory) })
}

// SaveDisk copies the data directory of a stopped node, replacing any earlier copy.
func (n *Node) SaveDisk() error {
	return n.runWhileStopped("save the disk of", func() error { return replaceDirectory(n.getSavedDirectory(), n.DataDirectory) })
}

// RestoreDisk replaces the data directory of a stopped node with the copy
// that SaveDisk made. The copy can be restored again.
func (n *Node) RestoreDisk() error {
	return n.runWhileStopped("restore the disk of", func() error { return replaceDirectory(n.DataDirectory, n.getSavedDirectory()) })
}

// ClearRuntimeDirectory removes the sync marker file of a stopped node, as a reboot does.
func (n *Node) ClearRuntimeDirectory() error {
	return n.runWhileStopped("clear the runtime directory of", func() error { return clearDirectory(n.runtimeDirectory) })
}

func (n *Node) getSavedDirectory() string {
	return n.DataDirectory + ".saved"
}

func clearDirectory(directory string) error {
	if err := os.RemoveAll(directory); err != nil {
		return err
	}
	return os.Mkdir(directory, 0o700)
}

func replaceDirectory(target, source string) error {
	if _, err := os.Stat(source); err != nil {
		return err
	}
	if err := clearDirectory(target); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(source), ".", func(name string, entry fs.DirEntry, err error) error {
		sourcePath, targetPath := filepath.Join(source, name), filepath.Join(target, name)
		switch extension := filepath.Ext(name); {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(targetPath, 0o700)
		case extension == ".chunk" || extension == ".sst" || extension == ".delta":
			// A node never modifies these files, so a hard link is as good as a copy.
			return os.Link(sourcePath, targetPath)
		default:
			return copyFile(targetPath, sourcePath)
		}
	})
}

func copyFile(targetPath, sourcePath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	target, err := os.Create(targetPath)
	if err != nil {
		return errors.Join(err, source.Close())
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close(), source.Close())
}
