package promotion

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/replication/standby"
)

// exportTimeFactor allows the copy of the refusals under the fence this multiple of its duration before the fence.
const exportTimeFactor = 3

// repeatInspection sends standby.StepInspect until no node is pending, or no majority remains. The cluster serves meanwhile, so only ctx bounds the time.
func (p *promoter) repeatInspection(ctx context.Context) []NodeResult[standby.Report] {
	request := standby.StepRequest{IsPlanned: p.Cluster != nil, InspectionID: rand.Uint64()}
	for isFirst := true; ; isFirst = false {
		results := p.sendStep(ctx, p.listParticipants(), standby.StepInspect, request, inspectTimeout)
		_, err := p.selectMajority("are ready", results)
		if err != nil || !slices.ContainsFunc(results, func(result NodeResult[standby.Report]) bool { return result.Value != nil && result.Value.IsPending }) {
			return results
		}
		if isFirst {
			p.Report("Waiting for the nodes to verify their files, and for the cluster to read its request table. The cluster still serves.")
		}
	}
}

// getPlannedTimeout returns the timeout of step while the cluster is fenced.
func (p *promoter) getPlannedTimeout(step standby.Step) time.Duration {
	var exportSeconds float64
	for _, inspection := range p.inspections {
		if step == standby.StepPrepare {
			exportSeconds = max(exportSeconds, inspection.Value.ExportSeconds)
		}
	}
	return min(plannedStepTimeout+time.Duration(exportTimeFactor*exportSeconds*float64(time.Second)), stepTimeout)
}
