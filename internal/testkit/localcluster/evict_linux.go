package localcluster

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// EvictFiles removes the files of a stopped cluster from the page cache.
func (c *Cluster) EvictFiles() error {
	err := evictDirectory(c.options.Directory)
	for _, directory := range c.options.DiskDirectories {
		err = errors.Join(err, evictDirectory(directory))
	}
	return err
}

func evictDirectory(directory string) error {
	return filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		// The kernel keeps dirty pages.
		return errors.Join(file.Sync(), unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
	})
}
