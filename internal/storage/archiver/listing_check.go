package archiver

import (
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
)

// unsuitableBucketError matches archive.ErrDamaged, so that it raises an alarm.
type unsuitableBucketError struct{ cause error }

func (e unsuitableBucketError) Error() string {
	return fmt.Sprintf("this server cannot hold an archive in a bucket with versioning or Object Lock, so nothing is pruned; "+
		"copy the archive to a bucket without them, and change the setting location: %v", e.cause)
}

func (unsuitableBucketError) Is(target error) bool { return target == archive.ErrDamaged }

// checkListings refuses a bucket that must not hold the only copy of a record. Its listings are corrected, but each deleted
// increment slows that correction, until the archive can be neither extended nor restored. The uploads continue.
//
// Invariant: a node prunes only after this check has passed for an archive with a description.
func (a *Archiver) checkListings(ctx context.Context) error {
	if a.options.Endpoint == "" {
		return nil
	}
	ctx = objectstore.WithStrictListings(ctx)
	_, err := a.options.Bucket.ListObjects(ctx, a.options.Genesis.LedgerID, a.archive.GetObjectName(archive.DescriptionName), 1)
	if err == nil {
		_, err = a.options.Bucket.ListObjects(ctx, a.archive.GetObjectName(archive.IncrementDirectory), "", 1)
	}
	if errors.Is(err, objectstore.ErrNonconformingListing) {
		// The alarm lasts until a restart, because a listing without a present increment shows no defect.
		return a.updateAlarm(alarmKey{kind: alarmListing}, unsuitableBucketError{err})
	}
	return err
}

// hasRefusedBucket reports whether checkListings has failed.
func (a *Archiver) hasRefusedBucket() bool {
	return a.hasAlarm(alarmKey{kind: alarmListing})
}
