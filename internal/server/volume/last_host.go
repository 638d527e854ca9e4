package volume

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

const lastHostFormatVersion = 1

// markerLocation names a sync marker. The data directory holds that of the last start that joined.
type markerLocation struct {
	FormatVersion int    `json:"format_version"`
	Hostname      string `json:"hostname"`
	MachineID     string `json:"machine_id"`
	MarkerPath    string `json:"marker_path"`
}

// LastHostFile keeps a confirmation from leaving a second valid sync marker. With a copy of the data directory, that marker
// starts a node without a query. A confirmed node registers with so few peers that the others and that node would be a majority.
type LastHostFile struct {
	path    string
	current markerLocation
}

func newLastHostFile(dataDirectory, markerPath string) (LastHostFile, error) {
	// Containers and macOS have no machine ID.
	machineID, _ := os.ReadFile("/etc/machine-id")
	hostname, hostnameErr := os.Hostname()
	markerPath, err := filepath.Abs(markerPath)
	return LastHostFile{
		path:    filepath.Join(dataDirectory, datadir.LastHostFileName),
		current: markerLocation{lastHostFormatVersion, hostname, string(bytes.TrimSpace(machineID)), markerPath},
	}, errors.Join(hostnameErr, err)
}

func (f LastHostFile) readLocation() (last markerLocation, _ error) {
	content, err := os.ReadFile(f.path)
	if err == nil {
		err = json.Unmarshal(content, &last)
	}
	if err == nil && last.FormatVersion != lastHostFormatVersion {
		err = fmt.Errorf("format_version is %d, expected %d", last.FormatVersion, lastHostFormatVersion)
	}
	return last, err
}

// recordLocation must precede the promises of a start.
func (f LastHostFile) recordLocation() error {
	if last, err := f.readLocation(); err == nil && last == f.current {
		return nil
	}
	content, err := json.Marshal(f.current)
	if err != nil {
		return err
	}
	return durable.ReplaceFile(vfs.Default, f.path, content)
}

// CheckLastMarker returns nil if the last sync marker is on this machine. If revokes is set, it also removes one in another runtime directory.
func (f LastHostFile) CheckLastMarker(revokes bool) error {
	const remedy = "reboot that host or delete any copy of the data directory there, and then delete"
	switch last, err := f.readLocation(); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return fmt.Errorf("its last host is unknown (%w); if it has moved, %s %s", err, remedy, f.path)
	case last.Hostname != f.current.Hostname || last.MachineID != f.current.MachineID:
		return fmt.Errorf("it last ran on host %q with machine ID %q, where a copy of its data directory would start without asking its peers; %s %s",
			last.Hostname, last.MachineID, remedy, f.path)
	case revokes && last.MarkerPath != f.current.MarkerPath:
		markerPath := filepath.Join(filepath.Dir(last.MarkerPath), filepath.Base(f.current.MarkerPath))
		if err := os.Remove(markerPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("the sync marker of its last runtime directory is still valid: %w", err)
		}
	}
	return nil
}
