package backup

import (
	"errors"
	"slices"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// isOutage reports whether a location or this host failed, which says nothing about the source. No older or
// partial state may then replace what the source holds. A device error is this host's, unless the
// reader of the source has passed it through objectstore.MarkUnreadable.
func isOutage(err error) bool {
	return objectstore.IsRequestFailure(err) || iofault.IsEnvironmentError(err) || errors.Is(err, errLogReadFailed)
}

// isDamage reports whether err is a verdict on bytes that were read, or on a missing object.
func isDamage(err error) bool {
	return isVerdict(err, archive.ErrDamaged, objectstore.ErrNotFound, ledger.ErrCorrupt, ledger.ErrTruncated, ledger.ErrForeignLedger, transfer.ErrNotAuthentic)
}

// isChunkLost reports whether err describes the stored chunk, and not a failure that another attempt may not have.
func isChunkLost(err error) bool {
	return isDamage(err) || isVerdict(err, errChunkMissing, errRecordsUnreadable, errOtherHistory, errRecordUnconfirmed, ledger.ErrUnsupportedFormat, objectstore.ErrUnreadable)
}

// isVerdict reports whether err wraps one of causes, and no outage.
func isVerdict(err error, causes ...error) bool {
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) }) && !isOutage(err)
}
