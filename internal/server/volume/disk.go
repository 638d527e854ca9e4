// Package volume owns a node's data directory as a whole: its locks, the markers that detect its loss, and its free space.
package volume

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"hubbard.example/ledgerkv/internal/base/pacing"
)

const (
	// A node resumes when a tenth of its disk is free, or maxResumeBytes. It
	// stops at none, so a few freed blocks do not make it restart repeatedly.
	resumeFractionDivisor = 10
	maxResumeBytes        = 1 << 30
	lowDiskFactor         = 2
	// MaxStorePassDuration bounds a pass over the store. Until the pass ends, the store keeps every value that is overwritten.
	MaxStorePassDuration = time.Hour
	// A peer's rebuild should end within 20 minutes under any load. The receiver hashes its copy after
	// rebuildCopyDuration, and so ends with the voters at about rebuildHashDuration. The later deltas follow.
	rebuildCopyDuration = 11 * time.Minute
	rebuildHashDuration = 14 * time.Minute
	// typicalRowBytes is the uncompressed size of a small row. Rows that compress well take no less time to hash.
	typicalRowBytes = 170
)

// Disk is the file system of a data directory.
type Disk struct {
	Path     string
	FS       vfs.FS
	Governor *pacing.Governor
	// StoreBytes is the size of the store within the last minute.
	StoreBytes atomic.Uint64
	// RowBytes estimates what a hash of the store's rows reads.
	RowBytes atomic.Uint64
}

// RecordStoreSize sets StoreBytes and RowBytes.
func (d *Disk) RecordStoreSize(diskBytes, keyCount uint64) {
	d.StoreBytes.Store(diskBytes)
	d.RowBytes.Store(max(diskBytes, keyCount*typicalRowBytes))
}

// GetPath returns the path of an entry of the data directory.
func (d *Disk) GetPath(name string) string {
	return filepath.Join(d.Path, name)
}

// GetStorePassRate is the pacing.NeedFunc of a task that reads one view of the store, and retains its files meanwhile.
func (d *Disk) GetStorePassRate(float64) float64 {
	return float64(d.StoreBytes.Load()) / MaxStorePassDuration.Seconds()
}

// GetRebuildCopyRate returns the rate at which a source sends its store in time, in bytes per second.
func (d *Disk) GetRebuildCopyRate() float64 {
	return float64(d.StoreBytes.Load()) / rebuildCopyDuration.Seconds()
}

// GetRebuildHashRate returns the rate at which a voter hashes its rows in time, in bytes per second.
func (d *Disk) GetRebuildHashRate() float64 {
	return float64(d.RowBytes.Load()) / rebuildHashDuration.Seconds()
}

// GetSpace returns the free space, and the free space at which a node resumes after a full disk.
func (d *Disk) GetSpace() (freeBytes, resumeBytes uint64, err error) {
	usage, err := d.FS.GetDiskUsage(d.Path)
	return usage.AvailBytes, min(usage.TotalBytes/resumeFractionDivisor, maxResumeBytes), err
}

// PreallocateFile reserves sizeBytes in the file name of the data directory.
func (d *Disk) PreallocateFile(name string, sizeBytes int64) error {
	file, err := vfs.Default.OpenReadWrite(d.GetPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, sizeBytes), file.Close())
}

// IsLow turns true before the disk is full, and stays true until a node has resumed.
func (d *Disk) IsLow() bool {
	freeBytes, resumeBytes, err := d.GetSpace()
	return err == nil && freeBytes < lowDiskFactor*resumeBytes
}

// HasSpaceForWAL lets the WAL take up to a third of the space that would be free without it.
func (d *Disk) HasSpaceForWAL(sizeBytes int64) bool {
	freeBytes, _, err := d.GetSpace()
	return err == nil && uint64(sizeBytes) < freeBytes/2 && !d.IsLow()
}
