package store

import (
	"cmp"

	"hubbard.example/ledgerkv/internal/base/checkedjson"
	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/internal/storage/snapshot"
)

const (
	pinFormatVersion = 1
	maxPinFileBytes  = 4 << 10
)

type pinFile struct {
	FormatVersion int               `json:"format_version"`
	Pinned        snapshot.Retained `json:"pinned"`
}

// Persist makes the next Open, and no later one, restore the pin under name unless it is released before.
// It does nothing for a small store, which is soon copied again.
func (p *Pin) Persist(name string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.filePath != "" || !p.store.isPassResumable() {
		return nil
	}
	fs, directory := p.store.options.FS, p.store.options.getPath(datadir.PinsDirectoryName)
	content, err := checkedjson.Marshal(pinFile{pinFormatVersion, p.pinned})
	if err = cmp.Or(err, durable.CreateDirectoryIfMissing(fs, directory, directoryMode)); err != nil {
		return err
	}
	p.filePath = fs.PathJoin(directory, name)
	return durable.ReplaceFile(fs, p.filePath, content)
}

// IsPersistent reports whether Persist had an effect.
func (p *Pin) IsPersistent() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.filePath != ""
}

func (p *Pin) removeFile() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.filePath != "" {
		_ = p.store.options.FS.Remove(p.filePath) // The next Open removes what remains.
		p.filePath = ""
	}
}

// restorePins precedes the first removal of expired files. It skips an unreadable file, which costs only a new copy.
func (s *Store) restorePins() error {
	fs, directory := s.options.FS, s.options.getPath(datadir.PinsDirectoryName)
	names, _ := fs.List(directory) // The directory is usually absent.
	if len(names) == 0 {
		return nil
	}
	pins := map[string]*Pin{}
	for _, name := range names {
		var stored pinFile
		if readCheckedJSON(fs, fs.PathJoin(directory, name), maxPinFileBytes, &stored) == nil && stored.FormatVersion == pinFormatVersion {
			pins[name] = s.newPin(stored.Pinned, s.snapshots.RestorePin(stored.Pinned))
		}
	}
	s.restoredPins.Store(&pins)
	return fs.RemoveAll(directory)
}

// TakeRestoredPins returns, once, the pins that the previous process persisted. Their files may be incomplete.
func (s *Store) TakeRestoredPins() map[string]*Pin {
	if pins := s.restoredPins.Swap(nil); pins != nil {
		return *pins
	}
	return nil
}
