package node

import (
	"context"
	"time"

	"hubbard.example/ledgerkv/internal/server/volume"
	"hubbard.example/ledgerkv/internal/storage/datadir"
)

func (m *maintainer) limitRetainedFiles(ctx context.Context) {
	m.disk.LimitRetainers(ctx, m.releaseExcessRetainers)
}

func (m *maintainer) releaseExcessRetainers() bool {
	return m.disk.ReleaseExcessRetainers(m.listRetainers, m.logger)
}

// listRetainers orders them by the cost of their loss. The order is fixed, so the last one finishes if it fits alone.
func (m *maintainer) listRetainers() (retainers []volume.Retainer) {
	committed := m.current.Replica.GetStore()
	retained, _ := committed.ListRetainedPaths() // The next check repeats a failed listing.
	paths := []string{m.disk.GetPath(datadir.LedgerDirectoryName + datadir.DamagedSuffix), m.disk.GetPath(datadir.WALDirectoryName + datadir.DamagedSuffix)}
	if len(volume.MeasureFiles(paths, nil)) > 0 && m.isRepaired() {
		retainers = append(retainers, volume.Retainer{Name: "the originals of repaired files", Paths: paths, Release: func() {
			for _, path := range paths {
				_ = m.disk.FS.RemoveAll(path) // The next check repeats a failed removal.
			}
		}})
	}
	retainers = append(retainers,
		volume.Retainer{Name: "scans", OpenBytes: committed.GetOpenRetainedBytes(), Release: func() {
			m.current.Scanner.ReleaseSnapshots(time.Now())
			m.scrubber.CancelDigestPass() // At cluster version 1 it reads a view, as a scan does.
		}},
		volume.Retainer{Name: "the scrub", Paths: retained.Scrubbed, Release: m.scrubber.CancelDigestPass},
	)
	if m.archive != nil {
		retainers = append(retainers, volume.Retainer{
			Name: "the upload of a snapshot", Paths: []string{m.disk.GetPath(datadir.ArchiveStagingDirectoryName)}, Release: m.archive.archiver.CancelSnapshotUpload,
		})
	}
	retainers = append(retainers, volume.Retainer{Name: "the log for lagging peers", OpenBytes: m.current.Replica.GetHeldLogBytes(), Release: func() {
		if err := m.current.Replica.ReleaseHeldLog(); err != nil {
			m.logger.Warn("cannot release the log for lagging peers", "error", err)
		}
	}})
	retainers = append(retainers, m.backups.ListRetainers()...)
	if m.reviewer.HashService != nil {
		retainers = append(retainers, volume.Retainer{Name: "state hashes", Paths: retained.Hashed, Release: m.reviewer.HashService.CancelJobs})
	}
	return append(retainers, volume.Retainer{Name: "the catch-up of peers", Paths: retained.Pinned, Release: m.repairer.ReleaseAllLeases})
}

// isRepaired reports whether the node has every record that a damaged original may hold.
func (m *maintainer) isRepaired() bool {
	if !m.GetStatus().Ready || len(m.listLedgerAlarms()) > 0 {
		return false
	}
	missing, err := m.current.Replica.GetChunks().ListMissingChunks()
	return err == nil && len(missing) == 0
}
