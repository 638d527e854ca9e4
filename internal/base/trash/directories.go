package trash

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"hubbard.example/ledgerkv/internal/base/durable"
)

// timestampResolution exceeds that of any file system's modification times.
const timestampResolution = 3 * time.Second

// directorySync is the modification time of a directory before its last sync.
type directorySync struct {
	modifiedAt, syncedAt time.Time
}

// syncChangedDirectories makes every earlier removal of a link in the data directory durable, whichever process or file
// system made it. Otherwise a power loss could bring back such a link to a file that was then truncated or reused.
func (f *FileSystem) syncChangedDirectories() error {
	syncs := map[string]directorySync{}
	err := f.syncTree(filepath.Dir(f.directory), syncs)
	f.directorySyncs = syncs
	return err
}

func (f *FileSystem) syncTree(directory string, syncs map[string]directorySync) error {
	info, err := os.Stat(directory)
	if err != nil {
		return err
	}
	// A change soon after another may leave the modification time as it is.
	last, isKnown := f.directorySyncs[directory]
	if !isKnown || !last.modifiedAt.Equal(info.ModTime()) || last.syncedAt.Sub(last.modifiedAt).Abs() < timestampResolution {
		last = directorySync{info.ModTime(), time.Now()}
		if err := durable.SyncDirectory(f.FS, directory); err != nil {
			return err
		}
	}
	// A directory with two links has no subdirectory, which saves the listing of a long ledger.
	if syncs[directory] = last; countLinks(info) == 2 {
		return nil
	}
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if err != nil || !entry.IsDir() {
			continue
		}
		// A directory that the node may not read, such as lost+found, holds none of its links.
		if err = f.syncTree(filepath.Join(directory, entry.Name()), syncs); errors.Is(err, fs.ErrPermission) {
			err = nil
		} else if errors.Is(err, fs.ErrNotExist) {
			err = durable.SyncDirectory(f.FS, directory)
		}
	}
	return err
}
