package service

import "hubbard.example/ledgerkv/internal/model/cluster"

// GetRejoinPlan needs no leader.
func (s *Service) GetRejoinPlan(call *Call) cluster.RejoinPlan {
	return s.members.GetRejoinPlan(call)
}

// ConfirmDisks passes the operator's statement that no disk was restored to every voter that waits for its peers.
func (s *Service) ConfirmDisks(call *Call, noDiskRestored bool) (cluster.RejoinPlan, *Error) {
	if !noDiskRestored {
		return cluster.RejoinPlan{}, NewError(CodeInvalidRequest, "no_disk_restored is missing or false, expected true")
	}
	plan := s.members.GetRejoinPlan(call)
	if plan.Refusal != "" {
		return plan, NewError(CodeChangeRefused, "%s", plan.Refusal)
	}
	s.logger.Warn("an operator confirmed that no disk was restored", "principal", call.principal.Name, "waiting_ids", plan.ListNodeIDs(cluster.RejoinWaiting))
	plan, err := s.members.ConfirmDisks(call, plan)
	return plan, s.ConvertError(err)
}
