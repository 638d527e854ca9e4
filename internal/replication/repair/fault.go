package repair

import (
	"errors"

	"hubbard.example/ledgerkv/internal/base/iofault"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/consensus"
	"hubbard.example/ledgerkv/internal/replication/replica"
	"hubbard.example/ledgerkv/internal/storage/chunkstore"
	"hubbard.example/ledgerkv/internal/storage/engine"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/internal/storage/wal"
	"hubbard.example/ledgerkv/ledger"
)

var (
	// ErrRebuildDue stops a replica whose damaged store now has a source.
	ErrRebuildDue = errors.New("store is damaged")
	// ErrStoreConfirmed stops a replica that may now serve, so that it is opened as any other.
	ErrStoreConfirmed = errors.New("the voters have confirmed the store")
)

// Fault describes the error that has stopped a replica, kept it from opening, or ended its repair. Several fields may be set, since errors are joined.
type Fault struct {
	// Reason is the message of the error.
	Reason           string
	HasOpenedReplica bool
	IOClass          iofault.Class
	// HasUnreadableFile may be transient, so the damage that it causes is not recorded.
	HasUnreadableFile bool

	// HasFailedLookup is set by the caller if unreadable metadata explains a failed write, which then has changed nothing.
	HasFailedLookup bool
	// LacksSource is set if no peer could supply a repair.
	LacksSource bool

	// The node's role in the cluster.
	IsRemoved, IsSuperseded, IsBehind, IsDiverged bool
	// The store.
	IsStoreDamaged, IsDigestMismatch, IsRejectedBlock, IsTableError, IsRebuildDue, IsStoreConfirmed bool
	// The ledger and the WAL.
	IsLedgerCorrupt, IsRecordAltered, IsSealedChunkDamaged, IsWALCorrupt bool
}

// ClassifyFault takes a non-nil cause.
func ClassifyFault(cause error, hasOpenedReplica bool) Fault {
	return Fault{
		Reason:               cause.Error(),
		HasOpenedReplica:     hasOpenedReplica,
		IOClass:              iofault.Classify(cause),
		HasUnreadableFile:    iofault.FindUnreadablePath(cause) != "",
		LacksSource:          errors.Is(cause, catchup.ErrNoSource),
		IsRemoved:            errors.Is(cause, consensus.ErrRemoved),
		IsSuperseded:         errors.Is(cause, consensus.ErrSuperseded),
		IsBehind:             hasErrorType[*consensus.BehindError](cause),
		IsDiverged:           errors.Is(cause, replica.ErrDiverged),
		IsStoreDamaged:       errors.Is(cause, store.ErrDamaged),
		IsDigestMismatch:     hasErrorType[*store.DigestMismatchError](cause),
		IsRejectedBlock:      engine.IsRejectedBlock(cause),
		IsTableError:         hasErrorType[*engine.TableError](cause),
		IsRebuildDue:         errors.Is(cause, ErrRebuildDue),
		IsStoreConfirmed:     errors.Is(cause, ErrStoreConfirmed),
		IsLedgerCorrupt:      errors.Is(cause, ledger.ErrCorrupt),
		IsRecordAltered:      hasErrorType[*chunkstore.AlteredRecordError](cause),
		IsSealedChunkDamaged: isSealedChunkDamage(cause),
		IsWALCorrupt:         errors.Is(cause, wal.ErrCorrupt),
	}
}

// MustRecordDamage reports whether the fault changes the state; see DecideDamage.
func (f Fault) MustRecordDamage() bool {
	return f.IsStoreDamaged && !f.HasUnreadableFile
}

func hasErrorType[Type error](cause error) bool {
	_, found := errors.AsType[Type](cause)
	return found
}

// isSealedChunkDamage reports a chunk that a verified copy replaces, without a change before that.
func isSealedChunkDamage(cause error) bool {
	damage, isDamaged := errors.AsType[*chunkstore.DamageError](cause)
	if !isDamaged {
		return false
	}
	name, _ := ledger.ParseChunkName(damage.FileName)
	return name.IsSealed()
}
