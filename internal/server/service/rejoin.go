package service

import (
	"slices"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
)

// GetRejoinPlan needs no leader. A confirmation needs a majority's reports, and a committed revocation is in the
// log of one of those voters, so the caller must keep its rights in every newer record that a voter reports.
func (s *Service) GetRejoinPlan(call *Call) (cluster.RejoinPlan, *Error) {
	plan, items := s.members.GetRejoinPlan(call, call.principal.Name)
	for _, item := range items {
		if item.ID.Version <= call.principal.ID.Version {
			continue
		}
		record, err := access.DecodeRecord(item.Value)
		hasCredential := slices.ContainsFunc(record.Credentials, func(credential access.Credential) bool { return slices.Contains(call.Credentials[:], credential) })
		if err != nil || !hasCredential || OperationRejoin.checkPrincipal(&access.Principal{Record: record}) != nil {
			return cluster.RejoinPlan{}, NewError(CodePermissionDenied,
				"transaction %s in a voter's log removes the credential or the right admin of principal %q, and may be committed; use another admin", item.ID, call.principal.Name)
		}
	}
	return plan, nil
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
