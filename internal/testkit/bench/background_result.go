package bench

import "fmt"

// BackgroundResult holds the figures of the clients that ran beside the main load.
type BackgroundResult struct {
	Workloads []BackgroundFigures `json:"workloads"`
	// TerminalWaitAlone covers the turn without a background workload. It is nil unless they take turns.
	TerminalWaitAlone *Percentiles `json:"terminal_wait_alone,omitempty"`
	// ResidualCores is the CPU use of all nodes, from one second after every client has left.
	ResidualCores float64 `json:"residual_cores"`
}

// BackgroundFigures counts the attempts of one background workload. Latency covers the answered ones.
type BackgroundFigures struct {
	Name              string      `json:"name"`
	ClientCount       int         `json:"clients"`
	AnsweredPerSecond float64     `json:"answered_per_second"`
	Latency           Percentiles `json:"latency"`
	OverloadedCount   uint64      `json:"overloaded"`
	// FailedCount covers timeouts, unavailable nodes and closed connections.
	FailedCount uint64 `json:"failed"`
	// Unit measures the work that was done, since a page can be short.
	Unit           string  `json:"unit"`
	UnitsPerSecond float64 `json:"units_per_second"`
	// IdleUnitsPerSecond is the rate without the main load, or 0 if that was not measured.
	IdleUnitsPerSecond float64 `json:"idle_units_per_second,omitempty"`
	// TerminalWait covers this background workload's turn. It is nil unless they take turns.
	TerminalWait *Percentiles `json:"terminal_wait,omitempty"`
}

func (r *BackgroundResult) getSummary() (rows []SummaryRow) {
	addWait := func(label string, wait *Percentiles) {
		if wait != nil {
			rows = append(rows, SummaryRow{label, fmt.Sprint("terminals wait ", *wait)})
		}
	}
	addWait("alone", r.TerminalWaitAlone)
	for _, figures := range r.Workloads {
		rate := fmt.Sprintf("%.1f %s/s", figures.UnitsPerSecond, figures.Unit)
		if idle := figures.IdleUnitsPerSecond; idle > 0 {
			rate += fmt.Sprintf(", %.0f%% of %.1f when idle", 100*figures.UnitsPerSecond/idle, idle)
		}
		rows = append(rows, SummaryRow{"neighbour", fmt.Sprintf("%s, %d clients: %s; %d answered, %d with 429, %d failed; p50 %.0f  max %.0f ms",
			figures.Name, figures.ClientCount, rate, figures.Latency.Count, figures.OverloadedCount, figures.FailedCount, figures.Latency.P50, figures.Latency.Max)})
		addWait("", figures.TerminalWait)
	}
	return append(rows, SummaryRow{"afterwards", fmt.Sprintf("%.2f cores busy on all nodes, %s after the clients left", r.ResidualCores, residualInterval)})
}
