package repair

import "hubbard.example/ledgerkv/internal/base/iofault"

// Action is what the supervisor does before it opens the replica again, if it ever does.
type Action string

// The actions, in the order of their precedence.
const (
	ActionRefuseAfterRemoval    Action = "refuse service after a removal"
	ActionExitAfterIOError      Action = "exit after an I/O error"
	ActionDiscardAlteredRecords Action = "discard the altered records"
	ActionRefuseAfterDivergence Action = "refuse service after a divergence"
	ActionWaitForDiskSpace      Action = "wait for disk space"
	ActionHandleFailedWrite     Action = "handle a failed write"
	ActionHandleUnreadableFile  Action = "handle an unreadable file"
	ActionTrustStore            Action = "trust the store"
	ActionCompareWithVoters     Action = "reopen and compare the rows with the voters'"
	ActionRepairFiles           Action = "repair the files"
	ActionRejoin                Action = "reopen and rejoin"
	ActionReopenAfterDelay      Action = "reopen after a delay"
	ActionReopenIfVolumeExists  Action = "reopen unless the volume is gone"
	ActionExit                  Action = "exit"

	// Only a failed repair leads to these.
	ActionReopenWithoutRepair Action = "reopen, and vote until the next attempt"
	ActionDecideAgain         Action = "handle the failure like that of a replica"
)

// DecideAction takes the state in which the damage of fault is already recorded.
func DecideAction(state State, fault Fault) Action {
	switch class := fault.IOClass; {
	case fault.IsRemoved:
		return ActionRefuseAfterRemoval
	case fault.IsRecordAltered && class == iofault.WriteFailed:
		return ActionExitAfterIOError
	case fault.IsRecordAltered:
		return ActionDiscardAlteredRecords
	case fault.IsDiverged:
		return ActionRefuseAfterDivergence
	case class == iofault.Full:
		return ActionWaitForDiskSpace
	case class == iofault.WriteFailed:
		return ActionHandleFailedWrite
	case class == iofault.Unreadable && !fault.IsSealedChunkDamaged:
		return ActionHandleUnreadableFile
	case fault.IsStoreConfirmed && !fault.IsStoreDamaged:
		return ActionTrustStore
	case fault.IsDigestMismatch && state.HasDamage(KindDigestMismatch):
		return ActionCompareWithVoters
	case fault.IsBehind, fault.IsRebuildDue, fault.IsStoreDamaged, fault.IsLedgerCorrupt:
		return ActionRepairFiles
	case fault.IsSuperseded, fault.IsWALCorrupt:
		return ActionRejoin
	case class == iofault.Exhausted:
		return ActionReopenAfterDelay
	case class == iofault.Absent && fault.HasOpenedReplica:
		return ActionReopenIfVolumeExists
	default:
		return ActionExit
	}
}

// DecideAfterRepair takes the fault that has ended an ActionRepairFiles. Damage of the store is no new fault here: it is what the repair has failed to end.
func DecideAfterRepair(fault Fault) Action {
	switch class := fault.IOClass; {
	case class == iofault.Unreadable && !fault.IsStoreDamaged:
		return ActionHandleUnreadableFile
	case class == iofault.WriteFailed && fault.HasFailedLookup:
		return ActionHandleFailedWrite
	case fault.LacksSource, fault.IsStoreDamaged:
		return ActionReopenWithoutRepair
	case fault.IsDiverged, class == iofault.Full, class == iofault.Exhausted:
		return ActionDecideAgain
	default:
		return ActionExit
	}
}
