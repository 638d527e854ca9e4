package archiver

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// A node that finds a pruned chunk damaged stores an empty report, so that its alarm reaches every member and outlasts
// its process and its disk. A report only makes a node read that chunk, so it needs no signature.
const damageReportDirectory = "damage-reports"

// damageReports is what one Archiver remembers of the reports.
type damageReports struct {
	mutex sync.Mutex
	// stored lists the reports that this process has stored or seen since the last listing.
	stored []ledger.Version
	// refutedAt holds when the chunk of a report that cannot be deleted was found intact.
	refutedAt map[ledger.Version]time.Time
}

func getDamageReportName(archived *archive.Archive, version ledger.Version) string {
	return archived.GetObjectName(damageReportDirectory, fmt.Sprintf("%020d", version))
}

// storeDamageReports is a task. It makes no request unless an alarm lacks its report.
func (s *session) storeDamageReports(ctx context.Context) (hasMore bool, err error) {
	s.reports.mutex.Lock()
	defer s.reports.mutex.Unlock()
	for _, version := range s.listAlarms(alarmPruned) {
		if slices.Contains(s.reports.stored, version) || len(s.listAlarms(alarmLocation)) > 0 {
			continue
		}
		if _, err := s.checkLocation(ctx); err != nil {
			return false, err
		}
		if err := archive.IgnoreExists(objectstore.CreateSmallObject(ctx, s.archive.Bucket, getDamageReportName(s.archive, version), nil)); err != nil {
			return false, err
		}
		s.reports.stored = append(s.reports.stored, version)
	}
	return false, nil
}

// checkDamageReports reads each reported chunk for which this node has no alarm. It raises that alarm, or deletes the report.
func (s *session) checkDamageReports(ctx context.Context) error {
	s.reports.mutex.Lock()
	defer s.reports.mutex.Unlock()
	s.reports.stored = nil
	refutedAt, directory := map[ledger.Version]time.Time{}, s.archive.GetObjectName(damageReportDirectory)
	defer func() { s.reports.refutedAt = refutedAt }()
	for report, err := range objectstore.IterateObjects(ctx, s.archive.Bucket, directory, getDamageReportName(s.archive, s.getFirstRequiredVersion()-1)) {
		if err != nil {
			return err
		}
		number, _ := strconv.ParseUint(path.Base(report.Name), 10, 64)
		version := ledger.Version(number)
		if report.Name != getDamageReportName(s.archive, version) || version > s.Chunks.GetLastSealedVersion() {
			continue
		}
		if at := s.reports.refutedAt[version]; time.Since(at) < s.getDelay(alarmRetryPolls) {
			refutedAt[version] = at
			continue
		}
		if !s.hasAlarm(s.getChunkAlarmKey(version)) {
			reader := &scrubber{session: s, throttle: s.options.NewThrottle(ctx, TransferPrune)}
			last, err := reader.verifyArchivedChunk(ctx, version, func(ledger.ChunkName) {})
			if err == nil {
				if s.archive.Bucket.DeleteObject(ctx, report.Name) != nil {
					refutedAt[version] = time.Now()
				}
				continue
			} else if errors.Is(err, errProofDamaged) {
				continue
			} else if err := s.updateAlarm(s.getChunkAlarmKey(min(last, version)), err); err != nil {
				return err
			}
		}
		s.reports.stored = append(s.reports.stored, version)
	}
	return nil
}

// getChunkAlarmKey returns the alarm for damage to the archived chunk, or gap, that ends at version last.
func (s *session) getChunkAlarmKey(last ledger.Version) alarmKey {
	if name, isLocal := s.Chunks.FindSealedChunk(last); isLocal {
		return alarmKey{alarmConflict, name.FirstVersion}
	}
	return alarmKey{alarmPruned, last}
}
