package snapshot

import "fmt"

// TemporarySuffix marks a file or directory that is not complete.
const TemporarySuffix = ".tmp"

// CreateAtomically calls create with a temporary path, then renames the result
// to name. create must sync what it writes. The name is durable after Sync.
func (d *Directory) CreateAtomically(name string, create func(temporaryPath string) error) error {
	path := d.GetPath(name)
	err := d.removeFiles([]string{name + TemporarySuffix})
	if err == nil {
		err = create(path + TemporarySuffix)
	}
	if err == nil {
		err = d.fs.Rename(path+TemporarySuffix, path)
	}
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	return nil
}
