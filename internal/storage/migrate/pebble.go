package migrate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/storage/engine"
)

// pebbleMarkerPrefix starts the name of the file that names Pebble's current manifest.
const pebbleMarkerPrefix = "marker.manifest."

// IsPebbleDatabase reports whether directory holds a Pebble database that no conversion has replaced. It may be absent.
func IsPebbleDatabase(fs vfs.FS, directory string) (bool, error) {
	names, err := fs.List(directory)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	hasMarker := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, pebbleMarkerPrefix) })
	return hasMarker && !slices.Contains(names, engine.ManifestName), err
}

// ReadInventory implements engine.Migrator.
func (Migrator) ReadInventory(fs vfs.FS, directory string) (*engine.Inventory, error) {
	if isPebble, err := IsPebbleDatabase(fs, directory); err != nil || !isPebble {
		return nil, err
	}
	var logger failureLogger
	database, err := pebble.Open(directory, &pebble.Options{
		FS: unlockedFS{fs}, Logger: &logger, ReadOnly: true, ErrorIfNotExists: true,
		DisableTableStats: true, CacheSize: 1 << 20, MemTableSize: 16 << 10,
	})
	if err != nil {
		return nil, err
	}
	levels, err := database.SSTables()
	if err = errors.Join(err, database.Close()); err != nil {
		return nil, err
	} else if failure := logger.failure.Load(); failure != nil {
		return nil, *failure
	}
	return convertLevels(levels)
}

// convertLevels makes L0 the first tier, the last level the bottom run, and those between the second tier.
func convertLevels(levels [][]pebble.SSTableInfo) (*engine.Inventory, error) {
	var inventory engine.Inventory
	for levelIndex, level := range levels {
		var runs []engine.InventoryRun
		var previousEnd []byte
		for _, info := range level {
			if info.Virtual {
				return nil, fmt.Errorf("table %s is virtual, expected a physical table", info.FileNum)
			}
			keys := engine.KeyRange{Start: info.Smallest.UserKey, End: slices.Concat(info.Largest.UserKey, []byte{0})}
			// Pebble lists L0 oldest first, and the other levels in key order.
			if len(runs) == 0 || bytes.Compare(keys.Start, previousEnd) < 0 {
				runs = slices.Insert(runs, 0, engine.InventoryRun{})
			}
			runs[0].Spans, previousEnd = append(runs[0].Spans, engine.InventorySpan{TableNumber: uint64(info.BackingSSTNum), KeyRange: keys}), keys.End
		}
		if tierIndex := min(levelIndex, 1); levelIndex == len(levels)-1 && len(runs) == 1 {
			inventory.Bottom = runs[0]
		} else {
			inventory.Tiers[tierIndex] = append(inventory.Tiers[tierIndex], runs...)
		}
	}
	return &inventory, nil
}

// unlockedFS creates no lock file, since a base is immutable.
type unlockedFS struct{ vfs.FS }

func (unlockedFS) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// failureLogger implements pebble.Logger. It records a violated invariant, for which Pebble's own logger exits the process.
type failureLogger struct{ failure atomic.Pointer[error] }

func (*failureLogger) Infof(string, ...any)  {}
func (*failureLogger) Errorf(string, ...any) {}

func (l *failureLogger) Fatalf(format string, arguments ...any) {
	l.failure.CompareAndSwap(nil, new(fmt.Errorf(format, arguments...)))
}
