package ledgercopy

import (
	"errors"
	"slices"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// IsOutage reports whether a location or this host failed, which says nothing about the source. No older or
// partial state may then replace what the source holds. A device error is this host's, unless the
// reader of the source has passed it through objectstore.MarkUnreadable.
func IsOutage(err error) bool {
	return objectstore.IsRequestFailure(err) || iofault.IsEnvironmentError(err) || errors.Is(err, ErrLogReadFailed)
}

// IsDamage reports whether err is a verdict on bytes that were read, or on a missing object.
func IsDamage(err error) bool {
	return IsVerdict(err, archive.ErrDamaged, objectstore.ErrNotFound, ledger.ErrCorrupt, ledger.ErrTruncated, ledger.ErrForeignLedger, transfer.ErrNotAuthentic)
}

// IsChunkLost reports whether err describes the stored chunk, and not a failure that another attempt may not have.
func IsChunkLost(err error) bool {
	return IsDamage(err) || IsVerdict(err, ErrChunkMissing, ErrRecordsUnreadable, errOtherHistory, ErrRecordUnconfirmed, ledger.ErrUnsupportedFormat, objectstore.ErrUnreadable)
}

// IsVerdict reports whether err wraps one of causes, and no outage.
func IsVerdict(err error, causes ...error) bool {
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) }) && !IsOutage(err)
}

// ErrRecordUnconfirmed reports a record that anyone with write access to a location can have altered.
var ErrRecordUnconfirmed = errors.New("neither a signature nor a survivor confirms")

// ErrLogReadFailed is no damage, because readLog has read and verified each entry.
var ErrLogReadFailed = errors.New("an intact log entry could not be read again")

var ErrChunkMissing = errors.New("no source has its chunk")
