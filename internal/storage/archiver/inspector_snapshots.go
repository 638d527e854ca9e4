package archiver

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// snapshotInspector checks that each archived snapshot has all its files.
type snapshotInspector struct {
	*session
	// intactSizes holds the objects at the last inspection that found no defect.
	intactSizes map[string]int64
}

func (i *snapshotInspector) inspectSnapshots(ctx context.Context) error {
	knownVersion := i.getProgress().SnapshotVersion
	// A description is stored after its files, so the descriptions are listed first.
	versions, err := i.archive.ListSnapshots(ctx)
	if err != nil {
		return err
	}
	sizes, err := i.listSizes(ctx, versions)
	if err != nil || len(sizes) > 0 && maps.Equal(sizes, i.intactSizes) && slices.Contains(versions, knownVersion) {
		return err
	}
	if i.intactSizes = nil; len(versions) == 0 {
		i.observeSnapshot(archive.Snapshot{})
	}
	results := map[ledger.Version]error{}
	for _, version := range i.listAlarms(alarmSnapshotMissing) {
		results[version] = nil
	}
	if knownVersion > 0 && (len(versions) == 0 || versions[len(versions)-1] < knownVersion) {
		results[knownVersion] = fmt.Errorf("%w: object %q is missing", archive.ErrDamaged, i.archive.GetSnapshotName(knownVersion))
	}
	for index, version := range versions {
		results[version] = i.inspectSnapshot(ctx, version, sizes, index == len(versions)-1)
	}
	for version, result := range results {
		if err := i.updateAlarm(alarmKey{alarmSnapshotMissing, version}, result); err != nil {
			return err
		}
	}
	if len(i.listAlarms(alarmSnapshotMissing)) == 0 {
		i.intactSizes = sizes
	}
	return nil
}

// listSizes returns the sizes of all snapshot files, and of the descriptions of versions.
func (i *snapshotInspector) listSizes(ctx context.Context, versions []ledger.Version) (map[string]int64, error) {
	sizes := map[string]int64{}
	if len(versions) == 0 {
		return sizes, nil
	}
	for _, directory := range []string{archive.SnapshotDirectory, archive.SnapshotFileDirectory} {
		for object, err := range objectstore.IterateObjects(ctx, i.archive.Bucket, i.archive.GetObjectName(directory), "") {
			if err != nil {
				return nil, err
			}
			if directory == archive.SnapshotFileDirectory || object.Name <= i.archive.GetSnapshotName(versions[len(versions)-1]) {
				sizes[object.Name] = object.SizeBytes
			}
		}
	}
	return sizes, nil
}

func (i *snapshotInspector) inspectSnapshot(ctx context.Context, version ledger.Version, sizes map[string]int64, isNewest bool) error {
	stored, err := i.archive.ReadSnapshot(ctx, version)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil // It has expired.
	} else if err != nil {
		return err
	}
	if isNewest {
		i.observeSnapshot(stored)
		i.updateProgress(func(p *progress) { p.SnapshotVersion = max(p.SnapshotVersion, version) })
	}
	for _, file := range stored.Files {
		if sizeBytes, exists := sizes[i.archive.GetSnapshotFileName(file)]; !exists || sizeBytes != file.SizeBytes {
			return verifyFileOfSnapshot(ctx, i.archive, version, file, nil)
		}
	}
	return nil
}

// verifyFileOfSnapshot is VerifySnapshotFile, and passes if the snapshot of version has expired or was replaced.
func verifyFileOfSnapshot(ctx context.Context, archived *archive.Archive, version ledger.Version, file archive.SnapshotFile, throttle pacing.Throttle) error {
	damage := archived.VerifySnapshotFile(ctx, file, throttle)
	if !errors.Is(damage, archive.ErrDamaged) {
		return damage
	}
	stored, err := archived.ReadSnapshot(ctx, version)
	if errors.Is(err, objectstore.ErrNotFound) || err == nil && !slices.Contains(stored.Files, file) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("snapshot of version %d: %w", version, damage)
}
