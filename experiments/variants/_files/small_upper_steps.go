package engine

import "cmp"

// getTierStepBytes is getStepBytes for a step whose output joins the next tier. An upper tier is small, so it can have small tables.
func (l *layout) getTierStepBytes(shape Shape, tierIndex int) int64 {
	const tableShareDivisor = 4
	outputTierBytes := l.sumRowBytesFrom(tierIndex+1) - l.sumRowBytesFrom(tierIndex+2)
	return min(l.getStepBytes(shape), max(shape.StepBytes, tableShareDivisor*outputTierBytes/cmp.Or(shape.MaxStepCount, defaultMaxStepCount)))
}

// computeTierPacedBytes spreads a tier's credit over the ingests between two steps of the previous tier.
func (e *Engine) computeTierPacedBytes(tierIndex int, plan tierPlan) float64 {
	current, shape, grantInterval := &e.current.Load().layout, e.options.Shape, 1.0
	if tierIndex > 0 {
		grantInterval = float64(current.getTierStepBytes(shape, tierIndex-1)) / float64(shape.StepBytes)
	}
	steadyBytes := maxCatchUpFactor * plan.inputPerByte * current.planTier(shape, 0).meanRunBytes
	return max(e.sweeps[tierIndex].creditBytes/grantInterval+float64(DefaultShape.StepBytes), (1-1/grantInterval)*steadyBytes)
}
