package bench

import (
	_ "embed"
	"html/template"
	"io"
)

//go:embed report.html.tmpl
var reportSource string

var reportTemplate = template.Must(template.New("report").Parse(reportSource))

// Report is the content of an HTML report.
type Report struct {
	Title           string
	Summary         []SummaryRow
	DurationSeconds float64
	// Writes and Reads may be nil.
	Writes, Reads *Statistics
	Faults        []FaultRecord
	// Samples are evenly spaced over the duration.
	Samples []ResourceSample
}

// GetReport returns the report of a run.
func (r *Result) GetReport() Report {
	report := Report{
		Title: "ledgerkv bench: " + string(r.Options.Workload), Summary: r.GetSummary(),
		DurationSeconds: r.Options.Duration.Seconds(), Writes: r.Writes, Reads: r.Reads, Faults: r.Faults,
	}
	if r.Soak != nil {
		report.Title, report.Samples = "ledgerkv soak", r.Soak.Samples
	}
	return report
}

// WriteHTML writes one page with inline SVG charts, no script and no external resource.
func (r Report) WriteHTML(output io.Writer) error {
	var charts []chart
	if r.Writes != nil {
		charts = append(charts, r.drawLatency("Write wait, ms", r.Writes), r.drawThroughput("Transactions committed per second", r.Writes))
	}
	if r.Reads != nil {
		charts = append(charts, r.drawLatency("Read wait, ms", r.Reads), r.drawThroughput("Reads answered per second", r.Reads))
	}
	if len(r.Samples) > 0 {
		for _, plotted := range resources {
			charts = append(charts, r.drawResource(plotted))
		}
	}
	return reportTemplate.Execute(output, struct {
		Report
		Charts        []chart
		Width, Height int
	}{r, charts, plotWidth, plotHeight})
}
