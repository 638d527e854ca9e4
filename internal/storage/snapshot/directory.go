// Package snapshot manages the files in DATA/snapshots:
//
//	base-<log index>/    the whole store at one flush point, as hard links
//	<log index>.delta    the changes since the previous flush point
//	<version>.manifest   the description of one snapshot point
//	HASHES-1, HASHES-2   two copies of the hashes of the deltas and of the store's tables
//
// The state at a flush point is a base plus the deltas after it; the empty
// store is the implicit first base. A file gets its name only once it is
// complete and synced. Package store defines the content of bases, deltas and hashes.
package snapshot

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/durable"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// DeltaSuffix ends the name of a delta.
const DeltaSuffix = ".delta"

// FileHashesNames are the two copies of the list of hashes. Unlike a delta, that list differs between replicas.
var FileHashesNames = [...]string{"HASHES-1", "HASHES-2"}

const (
	basePrefix     = "base-"
	manifestSuffix = ".manifest"
	expiredSuffix  = ".expired"
	numberDigits   = 20
)

// FormatBaseName returns the name of the base directory at index.
func FormatBaseName(index cluster.LogIndex) string {
	return fmt.Sprintf("%s%0*d", basePrefix, numberDigits, index)
}

// FormatDeltaName returns the name of the delta that ends at index.
func FormatDeltaName(index cluster.LogIndex) string {
	return fmt.Sprintf("%0*d%s", numberDigits, index, DeltaSuffix)
}

// FormatManifestName returns the name of the manifest of version.
func FormatManifestName(version ledger.Version) string {
	return fmt.Sprintf("%0*d%s", numberDigits, version, manifestSuffix)
}

// IsBaseOrDeltaName is false for the manifests, which those determine, and for temporary and expired files.
func IsBaseOrDeltaName(name string) bool {
	_, isBase := parseName(name, basePrefix, "")
	_, isDelta := parseName(name, "", DeltaSuffix)
	return isBase || isDelta
}

func parseName(name, prefix, suffix string) (number uint64, ok bool) {
	digits, hasPrefix := strings.CutPrefix(name, prefix)
	digits, hasSuffix := strings.CutSuffix(digits, suffix)
	if !hasPrefix || !hasSuffix || len(digits) != numberDigits {
		return 0, false
	}
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, err == nil
}

// Directory is one snapshots directory. It is safe for concurrent use.
type Directory struct {
	fs   vfs.FS
	path string

	// retentionMutex guards retained and pins.
	retentionMutex sync.Mutex
	retained       Retained
	pins           map[*Retained]bool
	// removalMutex is held during RemoveExpiredBases.
	removalMutex sync.Mutex
}

// NewDirectory returns the directory at path. It performs no I/O.
func NewDirectory(fs vfs.FS, path string) *Directory {
	return &Directory{fs: fs, path: path, pins: map[*Retained]bool{}}
}

// GetPath returns the path of the named file in d.
func (d *Directory) GetPath(name string) string {
	return d.fs.PathJoin(d.path, name)
}

// Sync makes the names in d durable.
func (d *Directory) Sync() error {
	return durable.SyncDirectory(d.fs, d.path)
}

// Contents lists a directory. Each slice is in ascending order.
type Contents struct {
	Bases     []cluster.LogIndex
	Deltas    []cluster.LogIndex
	Manifests []ledger.Version

	temporaryNames, expiredNames []string
}

// ListContents lists d. It ignores names of any other form.
func (d *Directory) ListContents() (Contents, error) {
	names, err := d.fs.List(d.path)
	if err != nil {
		return Contents{}, fmt.Errorf("list snapshots directory %s: %w", d.path, err)
	}
	slices.Sort(names)
	var contents Contents
	for _, name := range names {
		if index, ok := parseName(name, basePrefix, ""); ok {
			contents.Bases = append(contents.Bases, cluster.LogIndex(index))
		} else if index, ok := parseName(name, "", DeltaSuffix); ok {
			contents.Deltas = append(contents.Deltas, cluster.LogIndex(index))
		} else if version, ok := parseName(name, "", manifestSuffix); ok {
			contents.Manifests = append(contents.Manifests, ledger.Version(version))
		} else if strings.HasSuffix(name, TemporarySuffix) {
			contents.temporaryNames = append(contents.temporaryNames, name)
		} else if _, ok := parseName(name, basePrefix, expiredSuffix); ok {
			contents.expiredNames = append(contents.expiredNames, name)
		}
	}
	return contents, nil
}

// RemoveTemporaryFiles removes the incomplete files that a crash left behind.
func (d *Directory) RemoveTemporaryFiles() error {
	contents, err := d.ListContents()
	if err != nil {
		return err
	}
	return d.removeFiles(contents.temporaryNames)
}

func (d *Directory) removeFiles(names []string) error {
	for _, name := range names {
		if err := d.fs.RemoveAll(d.GetPath(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("remove snapshot file %s: %w", d.GetPath(name), err)
		}
	}
	return nil
}
