package node

import (
	"context"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

// Each long read of an earlier state keeps the tables that compactions replace meanwhile, which
// is up to one more copy of the store. Together they get the free space, and end before the disk is full.

const (
	retentionCheckInterval = time.Second
	// releaseDelay lets the released files close, so that the next check sees their space.
	releaseDelay        = 3 * time.Second
	lowDiskPollInterval = 100 * time.Millisecond
)

// retainer keeps files that the node does not need in order to serve.
type retainer struct {
	name  string
	paths []string
	// openBytes is the size of its files that have no name.
	openBytes uint64
	release   func()
}

func (m *maintainer) limitRetainedFiles(ctx context.Context) {
	scheduleRetentionChecks(ctx, m.getDiskSpace, m.releaseExcessRetainers)
}

// scheduleRetentionChecks calls releaseExcess while the disk is low. The delay between two calls
// ends early if a quarter of the free space is used, because writes can fill the disk within it.
func scheduleRetentionChecks(ctx context.Context, getDiskSpace func() (freeBytes, resumeBytes uint64, err error), releaseExcess func() bool) {
	var nextCheckTime time.Time
	var minFreeBytes uint64
	for interval := retentionCheckInterval; timing.SleepUntilTick(ctx, interval); {
		freeBytes, resumeBytes, err := getDiskSpace()
		if err != nil || freeBytes >= lowDiskFactor*resumeBytes {
			interval = retentionCheckInterval
			continue
		}
		interval = lowDiskPollInterval
		if time.Now().Before(nextCheckTime) && freeBytes >= minFreeBytes {
			continue
		}
		delay := retentionCheckInterval
		if releaseExcess() {
			delay = releaseDelay
		}
		nextCheckTime, minFreeBytes = time.Now().Add(delay), freeBytes-freeBytes/4
	}
}

// releaseExcessRetainers reports whether there were any.
func (m *maintainer) releaseExcessRetainers() bool {
	if !m.isDiskLow() {
		return false
	}
	retainers := m.listRetainers()
	sizes := measureRetainers(retainers, m.getDataPath(datadir.StoreDirectoryName), m.getDataPath(datadir.SnapshotsDirectoryName))
	freeBytes, resumeBytes, err := m.getDiskSpace()
	if err != nil {
		return false
	}
	count := countExcessRetainers(sizes, freeBytes, lowDiskFactor*resumeBytes)
	for index, excess := range retainers[:count] {
		if sizes[index].totalBytes > 0 {
			m.logger.Warn("freeing retained files before the disk is full", "retained_for", excess.name, "bytes", sizes[index].totalBytes, "free_bytes", freeBytes)
			excess.release()
		}
	}
	return count > 0
}

// listRetainers orders them by the cost of their loss. The order is fixed, so the last one finishes if it fits alone.
func (m *maintainer) listRetainers() (retainers []retainer) {
	committed := m.current.replica.GetStore()
	retained, _ := committed.ListRetainedPaths() // The next check repeats a failed listing.
	cancelDigestPass := func() {
		if cancel := m.cancelDigestPass.Load(); cancel != nil {
			(*cancel)()
		}
	}
	paths := []string{m.getDataPath(datadir.LedgerDirectoryName + datadir.DamagedSuffix), m.getDataPath(datadir.WALDirectoryName + datadir.DamagedSuffix)}
	if len(measureFiles(paths, nil)) > 0 && m.isRepaired() {
		retainers = append(retainers, retainer{name: "the originals of repaired files", paths: paths, release: func() {
			for _, path := range paths {
				_ = m.fileSystem.RemoveAll(path) // The next check repeats a failed removal.
			}
		}})
	}
	retainers = append(retainers,
		retainer{name: "scans", openBytes: committed.GetOpenRetainedBytes(), release: func() {
			m.current.scanner.EndSnapshotSessions()
			cancelDigestPass() // At cluster version 1 it reads a view, as a scan does.
		}},
		retainer{name: "the scrub", paths: retained.Scrubbed, release: cancelDigestPass},
	)
	if m.archive != nil {
		retainers = append(retainers, retainer{
			name: "the upload of a snapshot", paths: []string{m.getDataPath(datadir.ArchiveStagingDirectoryName)}, release: m.archive.archiver.CancelSnapshotUpload,
		})
	}
	retainers = append(retainers, m.backups.listRetainers()...)
	if m.hashService != nil {
		retainers = append(retainers, retainer{name: "state hashes", paths: retained.Hashed, release: m.hashService.CancelJobs})
	}
	if source := m.source.Load(); source != nil {
		retainers = append(retainers, retainer{name: "the catch-up of peers", paths: retained.Pinned, release: source.ReleaseAllLeases})
	}
	return retainers
}

// isRepaired reports whether the node has every record that a damaged original may hold.
func (m *maintainer) isRepaired() bool {
	if !m.GetStatus().Ready || len(m.listLedgerAlarms()) > 0 {
		return false
	}
	missing, err := m.current.replica.GetChunks().ListMissingChunks()
	return err == nil && len(missing) == 0
}

// retainedSize counts the files that are not part of the live directories.
type retainedSize struct {
	// freedBytes is the part of totalBytes that no later retainer shares.
	totalBytes, freedBytes uint64
}

func measureRetainers(retainers []retainer, liveDirectories ...string) []retainedSize {
	var retainedPaths []string
	files := make([]map[uint64]uint64, len(retainers))
	for index, measured := range retainers {
		files[index], retainedPaths = measureFiles(measured.paths, nil), append(retainedPaths, measured.paths...)
	}
	var live map[uint64]uint64
	if slices.ContainsFunc(files, func(sizes map[uint64]uint64) bool { return len(sizes) > 0 }) {
		live = measureFiles(liveDirectories, retainedPaths)
	}
	sizes, later := make([]retainedSize, len(retainers)), map[uint64]uint64{}
	for index, measured := range slices.Backward(retainers) {
		sizes[index] = retainedSize{measured.openBytes, measured.openBytes}
		for inode, sizeBytes := range files[index] {
			if live[inode] == 0 {
				sizes[index].totalBytes += sizeBytes
				sizes[index].freedBytes += sizeBytes - min(later[inode], sizeBytes)
			}
		}
		maps.Copy(later, files[index])
	}
	return sizes
}

// measureFiles returns the size of each inode under roots. It skips what it cannot read.
func measureFiles(roots, skippedPaths []string) map[uint64]uint64 {
	sizes, isSkipped := map[uint64]uint64{}, map[string]bool{}
	for _, path := range skippedPaths {
		isSkipped[path] = true
	}
	for _, root := range roots {
		_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			var stat syscall.Stat_t
			switch {
			case err == nil && entry.IsDir() && isSkipped[path]:
				return fs.SkipDir
			case err == nil && !entry.IsDir() && !isSkipped[path] && syscall.Lstat(path, &stat) == nil:
				sizes[stat.Ino] = uint64(stat.Size)
			}
			return nil
		})
	}
	return sizes
}

// countExcessRetainers returns how many must end until lowBytes are free, or as much as the others retain.
// A disk that something else has filled therefore still permits a backup or a scrub that retains little.
func countExcessRetainers(sizes []retainedSize, freeBytes, lowBytes uint64) (count int) {
	var retainedBytes uint64
	for _, size := range sizes {
		retainedBytes += size.freedBytes
	}
	for ; freeBytes < min(lowBytes, retainedBytes); count++ {
		freeBytes, retainedBytes = freeBytes+sizes[count].freedBytes, retainedBytes-sizes[count].freedBytes
	}
	return count
}
