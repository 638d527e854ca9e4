package rejoin

// countCurrentReports and getToleratedCount serve the search, whose members are fixed.
func (p *Poll) countCurrentReports() int { return p.countCurrentVoters(p.getElectorates()[0]) }
func (p *Poll) getToleratedCount() int   { return p.getElectorates()[0].getToleratedCount() }
