package succession

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/ledger"
)

// Fence is the value of FenceKey in one ledger.
//
// A planned switch sets the fence, prepares the standby, and makes the fence final before any node may accept the promotion.
// The ledger orders that step and each cancellation, so a cluster never resumes beside a successor that claims to have lost nothing.
type Fence struct {
	// FencedFor is the ID of the intended successor, or empty while the ledger accepts writes.
	FencedFor string `json:"fenced_for"`
	// FenceVersion is that of the last write of FenceKey, or 0.
	FenceVersion ledger.Version `json:"fence_version"`
	// FinalVersion is the version that set the fence, once that is final. It is 0 before.
	FinalVersion ledger.Version `json:"final_version"`
}

// FenceChange is the body of PUT /v1/succession/fence. Repeating it changes nothing.
type FenceChange struct {
	SuccessorID string `json:"successor_id"`
	// IsFenced is false to lift the fence for that successor. Any other fence stays.
	IsFenced bool `json:"fenced"`
	// FinalVersion, unless 0, makes the fence final. That fails unless it has been in force since this version.
	FinalVersion ledger.Version `json:"final_version,omitzero"`
	// IsStandbyStopped is the operator's word that the successor never runs. It lifts a final fence too.
	IsStandbyStopped bool `json:"standby_stopped,omitzero"`
	// BaseVersion, unless nil, is the FenceVersion that the sender has read. Any later write of the fence voids the request, which may have been delayed.
	BaseVersion *ledger.Version `json:"base_version,omitzero"`
}

// DecodeFence takes the value that version has written to FenceKey.
func DecodeFence(value []byte, version ledger.Version) Fence {
	successorID, versionText, _ := strings.Cut(string(value), " ")
	finalVersion, _ := strconv.ParseUint(versionText, 10, 64) // A fence that is not final has no such field.
	return Fence{FencedFor: successorID, FenceVersion: version, FinalVersion: ledger.Version(finalVersion)}
}

// Encode returns the value of FenceKey.
func (f Fence) Encode() []byte {
	if f.FinalVersion == 0 {
		return []byte(f.FencedFor)
	}
	return fmt.Appendf(nil, "%s %d", f.FencedFor, f.FinalVersion)
}

// ApplyChange returns the fence to write, or why change is refused.
func (f Fence) ApplyChange(change FenceChange) (Fence, error) {
	isOwn := f.FencedFor == change.SuccessorID
	switch {
	case !change.IsFenced && !isOwn:
	case !change.IsFenced && f.FinalVersion != 0 && !change.IsStandbyStopped:
		return f, fmt.Errorf("the switch to ledger %s is decided, and that may serve; complete it with `ledgerkv standby promote`, or stop the standby for good and run `ledgerkv standby remove`", f.FencedFor)
	case !change.IsFenced:
		return Fence{}, nil
	case !isOwn && f.FencedFor != "":
		return f, fmt.Errorf("the cluster is already fenced for ledger %s, expected no fence or one for %s", f.FencedFor, change.SuccessorID)
	case change.FinalVersion == 0:
		f.FencedFor = change.SuccessorID
	case isOwn && f.FinalVersion == 0 && f.FenceVersion == change.FinalVersion:
		f.FinalVersion = f.FenceVersion
	case f.FinalVersion == 0 || f.FinalVersion > change.FinalVersion:
		return f, fmt.Errorf("the fence of version %d was lifted meanwhile", change.FinalVersion)
	}
	return f, nil
}

// PlanWrite is ApplyChange with the check of change.BaseVersion. A cancellation writes even if no fence is set, which voids each request that is still in transit.
func (f Fence) PlanWrite(change FenceChange) (value []byte, needsWrite bool, _ error) {
	next, err := f.ApplyChange(change)
	if err != nil {
		return nil, false, err
	}
	needsWrite = !bytes.Equal(next.Encode(), f.Encode())
	switch {
	case change.BaseVersion == nil:
	case *change.BaseVersion == f.FenceVersion:
		needsWrite = needsWrite || next.FencedFor == ""
	case needsWrite:
		return nil, false, fmt.Errorf("base_version is %d, and another command has set or lifted the fence at version %d", *change.BaseVersion, f.FenceVersion)
	}
	return next.Encode(), needsWrite, nil
}

// IsFenceChange reports whether a transaction with these writes passes a fence.
func IsFenceChange(writes []transaction.Write) bool {
	return len(writes) == 1 && string(writes[0].Key) == FenceKey
}
