package service

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/successor"
	"hubbard.example/ledgerkv/ledger"
)

// StandbySource is what a node supplies to the standbys of its ledger, under the rules of Backend. Each method is linearizable.
type StandbySource interface {
	ReadPosition(ctx context.Context) (succession.Position, error)
	// ReadBarrierTime returns a recent time that no record which commits after the call precedes.
	ReadBarrierTime(ctx context.Context) (ledger.Timestamp, error)
	// ReadRefusals returns the result of standby.EncodeRefusals. It fails with standby.ErrRefused if that is too large.
	ReadRefusals(ctx context.Context) ([]byte, error)
}

// PromotionBackend is a node of a standby.
type PromotionBackend interface {
	// VerifyProof reports whether proof authorizes the promotion of this standby.
	VerifyProof(proof string) bool
	ExecuteStep(ctx context.Context, step standby.Step, request *standby.StepRequest, proof string) (*standby.Report, error)
}

// checkServing refuses the operations that disclose or change the state of a ledger that is fenced or has a successor.
// An operator can still inspect it, back it up, and bring its nodes together.
func (s *Service) checkServing(operation *Operation) *Error {
	if s.succession == nil {
		return nil
	}
	view := s.succession.GetView()
	err := view.CheckServing()
	switch {
	case err == nil, operation.Scope == ScopePublic, operation.Scope == ScopeLocal && operation != OperationReadOwnPrincipal, operation == OperationBackUp, operation == OperationRejoin:
		return nil
	case operation == OperationChangeSuccession && view.Successor == nil:
		return nil
	}
	return s.ConvertError(err)
}

// ConfirmServing repeats the check of Authorize for an answer that may come from a read alone, which has applied any earlier fence by now.
// mayHaveWritten is set if the call can also have changed the ledger just before that fence.
func (s *Service) ConfirmServing(call *Call, mayHaveWritten bool) *Error {
	failure := s.checkServing(call.operation)
	if failure != nil && mayHaveWritten {
		return NewError(CodeTimeout, "the node stopped serving during this request; send the same request again: %s", failure.Message)
	}
	return failure
}

// checkStandbyTag refuses a request that is marked as new in a ledger which has not started. That ledger would execute a copy of it, whatever this one decides.
func (s *Service) checkStandbyTag(call *Call, request *transaction.Request) *Error {
	if s.succession == nil {
		return nil
	}
	for _, ledgerID := range s.succession.GetView().StandbyLedgerIDs {
		tag := []byte(ledger.GetClientTag(ledgerID))
		if bytes.Contains(request.ClientID, tag) || bytes.Contains(call.principal.GetNameBytes(), tag) || len(request.FirstLedger) > 0 && bytes.HasPrefix([]byte(ledgerID), request.FirstLedger) {
			return NewError(CodeWrongLedger, "the request's client_id, first_ledger or principal names ledger %s (%s), which is a standby; use that only after its promotion", ledgerID, tag)
		}
	}
	return nil
}

// ListStatements answers from memory.
func (s *Service) ListStatements() succession.StatementList {
	return s.succession.GetView().ListStatements()
}

// GetStandbyLedgerID returns the ledger that this node's promotion would start, or "" on a member.
func (s *Service) GetStandbyLedgerID() string {
	if s.promotion == nil {
		return ""
	}
	return s.backend.GetStatus().Standby.SuccessorID
}

// AcceptStatement tells this node of its ledger's successor. The signature authorizes the request.
func (s *Service) AcceptStatement(signed succession.SignedStatement) *Error {
	err := s.succession.AcceptStatement(signed)
	if errors.Is(err, succession.ErrInvalidStatement) {
		return NewError(CodeInvalidRequest, "%v", err)
	}
	return s.ConvertError(err)
}

// GetSuccession is linearizable.
func (s *Service) GetSuccession(call *Call) (succession.State, *Error) {
	if _, err := s.backend.GetItems(call, nil, 0, Consistency{}); err != nil {
		return succession.State{}, s.ConvertError(err)
	}
	state := s.succession.GetView().State
	state.StandbyAddresses, state.Statements = append([]string{}, state.StandbyAddresses...), append([]succession.SignedStatement{}, state.Statements...)
	return state, nil
}

// ChangeSuccession names the succession key, and adds or removes the addresses of standby nodes.
func (s *Service) ChangeSuccession(call *Call, change succession.SettingsChange) (succession.State, *Error) {
	return s.writeSuccessionKey(call, succession.SettingsKey, func(previous []byte, version ledger.Version) ([]byte, bool, *Error) {
		settings, err := succession.DecodeSettings(previous)
		if err != nil {
			return nil, false, s.ConvertError(err)
		}
		if settings, err = settings.ApplyChange(change); err != nil {
			return nil, false, NewError(CodeInvalidRequest, "%v", err)
		}
		value := settings.Encode()
		if slices.Equal(previous, value) {
			return nil, false, nil
		} else if change.BaseVersion != nil && *change.BaseVersion != version {
			return nil, false, NewError(CodeChangeRefused, "base_version is %d, and the settings have version %d", *change.BaseVersion, version)
		}
		return value, true, s.checkServing(OperationWrite)
	})
}

// SetFence sets or lifts the fence that makes the cluster decide no further request, or makes it final.
func (s *Service) SetFence(call *Call, change succession.FenceChange) (succession.State, *Error) {
	if !succession.IsLedgerID(change.SuccessorID) {
		return succession.State{}, NewError(CodeInvalidRequest, "successor_id is %.64q, expected 32 lowercase hexadecimal digits", change.SuccessorID)
	}
	return s.writeSuccessionKey(call, succession.FenceKey, func(previous []byte, version ledger.Version) ([]byte, bool, *Error) {
		value, needsWrite, err := succession.DecodeFence(previous, version).PlanWrite(change)
		if err != nil {
			return nil, false, NewError(CodeChangeRefused, "%v", err)
		}
		return value, needsWrite, nil
	})
}

// writeSuccessionKey replaces the value of key by the result of update, if that needs a write. It repeats the call after a concurrent change.
func (s *Service) writeSuccessionKey(call *Call, key string, update func(previous []byte, version ledger.Version) (value []byte, needsWrite bool, _ *Error)) (succession.State, *Error) {
	if failure := s.requireClusterVersion3(call, "a standby"); failure != nil {
		return succession.State{}, failure
	}
	for {
		page, err := s.backend.GetItems(call, [][]byte{[]byte(key)}, MaxPageBytes, Consistency{})
		if err != nil {
			return succession.State{}, s.ConvertError(err)
		}
		var previous []byte
		var version ledger.Version
		condition := transaction.Condition{Kind: transaction.KeyAbsent, Key: []byte(key)}
		if len(page.Items) > 0 {
			item := page.Items[0]
			if condition.Kind, condition.ID = transaction.IDEquals, item.ID; key != succession.FenceKey || item.ID.Version > s.genesis.GetID().Version {
				previous, version = item.Value, item.ID.Version
			}
		}
		value, needsWrite, failure := update(previous, version)
		if failure != nil {
			return succession.State{}, failure
		} else if !needsWrite {
			return s.GetSuccession(call)
		}
		requests := []transaction.Request{{Conditions: []transaction.Condition{condition}, Writes: []transaction.Write{{Key: []byte(key), Value: value}}}}
		if !s.attributeRequests(call, requests) {
			return succession.State{}, ErrPrincipalChanged
		}
		if result := s.submitRequest(call, requests[0], false); result.Code == transaction.Committed {
			return s.GetSuccession(call)
		} else if result.Code != transaction.ConditionFailed {
			return succession.State{}, getResultError(result)
		}
	}
}

// ReadPosition fails once the ledger has a successor, so that no standby takes it for current. hasBarrier requests the Time.
func (s *Service) ReadPosition(call *Call, hasBarrier bool) (position succession.Position, _ *Error) {
	var barrierTime ledger.Timestamp
	var err error
	if hasBarrier {
		call.detachTask()
		if barrierTime, err = s.standbySource.ReadBarrierTime(call); err != nil {
			return position, s.ConvertError(err)
		}
	}
	position, err = s.standbySource.ReadPosition(call)
	if position.Time = barrierTime; err == nil {
		if err = s.succession.GetView().CheckServing(); !errors.Is(err, successor.ErrSuperseded) {
			position.IsFenced, err = err != nil, nil
		}
	}
	return position, s.ConvertError(err)
}

// ReadRefusals returns what a planned switch needs beyond the records.
func (s *Service) ReadRefusals(call *Call) ([]byte, *Error) {
	refusals, err := s.standbySource.ReadRefusals(call)
	if err != nil {
		return nil, s.convertPromotionError(err)
	}
	return refusals, call.ReserveMemory(len(refusals))
}

// AuthorizePromotion precedes the other requests of a promotion. They take no credential, since the principals of a lost cluster cannot be confirmed.
func (s *Service) AuthorizePromotion(proof string) *Error {
	if s.promotion == nil {
		return NewError(CodeNotFound, "this node is a member of ledger %s, and no standby", s.genesis.LedgerID)
	} else if !s.promotion.VerifyProof(proof) {
		return NewError(CodePermissionDenied, "header %s is no signature of this standby's ledger ID by the succession key of ledger %s", standby.ProofHeader, s.genesis.LedgerID)
	}
	return nil
}

// GetDecision returns the promotion that has made this node a member, or nil unless proof is by the key that signed it.
func (s *Service) GetDecision(proof string) *standby.Report {
	if s.decision == nil || !s.decisionKey.VerifyProof(proof, s.genesis.LedgerID) {
		return nil
	}
	return s.decision
}

// ExecutePromotionStep follows AuthorizePromotion.
func (s *Service) ExecutePromotionStep(call *Call, step standby.Step, request *standby.StepRequest, proof string) (*standby.Report, *Error) {
	report, err := s.promotion.ExecuteStep(call, step, request, proof)
	if err != nil {
		// The holder of the succession key may see the cause, which can name files.
		return nil, NewError(CodeChangeRefused, "%v", err)
	}
	return report, nil
}

func (s *Service) convertPromotionError(err error) *Error {
	if errors.Is(err, standby.ErrRefused) {
		return NewError(CodeChangeRefused, "%v", err)
	}
	return s.ConvertError(err)
}
