package service

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

// GetRejoinPlan needs no leader. A confirmation needs a majority's reports, and a committed revocation is in the
// log of one of those voters, so the caller must keep its rights in every newer record that a voter reports.
func (s *Service) GetRejoinPlan(call *Call) (cluster.RejoinPlan, *Error) {
	plan, items, err := s.members.GetRejoinPlan(call, call.principal.Name)
	if err != nil {
		return plan, s.ConvertError(err)
	}
	for _, item := range items {
		if !item.ID.IsAfter(call.principal.ID) {
			continue
		}
		record, err := access.DecodeRecord(item.Value)
		if err != nil || !call.hasCredentialOf(record) || OperationRejoin.checkPrincipal(&access.Principal{Record: record}) != nil {
			return cluster.RejoinPlan{}, NewError(CodePermissionDenied,
				"transaction %s in a voter's log removes the credential or the right admin of principal %q, and may be committed; use its new credential, or another admin", item.ID, call.principal.Name)
		}
	}
	return plan, nil
}

func (c *Call) hasCredentialOf(record access.Record) bool {
	return slices.ContainsFunc(record.Credentials, func(credential access.Credential) bool { return slices.Contains(c.Credentials[:], credential) })
}

// findRotatedAdmin returns the admin to whom a logged change gives the request's credential, or nil. That
// change may be committed, so GetRejoinPlan refuses the admin's earlier credential.
func (s *Service) findRotatedAdmin(call *Call) *access.Principal {
	for _, item := range slices.Backward(s.members.ListLoggedAdmins(call)) {
		record, err := access.DecodeRecord(item.Value)
		if known := s.principals.GetPrincipal(record.Name); err == nil && known != nil && item.ID.IsAfter(known.ID) && call.hasCredentialOf(record) {
			return access.NewPrincipal(record, item.ID)
		}
	}
	return nil
}

// ConfirmDisks passes the operator's statement that no disk was restored to every voter that waits for its peers.
func (s *Service) ConfirmDisks(call *Call, noDiskRestored bool) (cluster.RejoinPlan, *Error) {
	if !noDiskRestored {
		return cluster.RejoinPlan{}, NewError(CodeInvalidRequest, "no_disk_restored is missing or false, expected true")
	}
	plan, failure := s.GetRejoinPlan(call)
	if failure != nil {
		return plan, failure
	}
	if plan.Refusal != "" {
		return plan, NewError(CodeChangeRefused, "%s", plan.Refusal)
	}
	s.logger.Warn("an operator confirmed that no disk was restored", "principal", call.principal.Name, "waiting_ids", plan.ListNodeIDs(cluster.RejoinWaiting))
	plan, err := s.members.ConfirmDisks(call, plan)
	return plan, s.ConvertError(err)
}
