package bench

import (
	"bytes"
	_ "embed"
	"fmt"
	"html"
	"io"
	"reflect"
)

//go:embed report.css
var reportStyle string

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
	var page htmlPage
	page.writeLine(`<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>%s</title>
<style>`, r.Title)
	page.WriteString(reportStyle)
	page.writeLine("</style>\n</head>\n<body>\n<h1>%s</h1>\n<table>", r.Title)
	for _, row := range r.Summary {
		page.writeLine(`<tr><th scope="row">%s</th><td>%s</td></tr>`, row.Label, row.Text)
	}
	page.writeLine("</table>\n<p>A wait is plotted at the time its operation was scheduled.")
	if len(r.Faults) > 0 {
		page.writeLine("Each shaded band lasts from a fault to its repair.")
	}
	page.writeLine("</p>")
	for _, plotted := range charts {
		page.writeChart(plotted)
	}
	if len(r.Faults) > 0 {
		page.writeFaults(r.Faults)
	}
	page.writeLine("</body>\n</html>")
	_, err := page.WriteTo(output)
	return err
}

// htmlPage replaces html/template, whose calls by method name keep the linker
// from removing any exported method of the whole binary.
type htmlPage struct{ bytes.Buffer }

// writeLine escapes each argument of a string type.
func (p *htmlPage) writeLine(format string, arguments ...any) {
	for index, argument := range arguments {
		if value := reflect.ValueOf(argument); value.Kind() == reflect.String {
			arguments[index] = html.EscapeString(value.String())
		}
	}
	fmt.Fprintf(p, format+"\n", arguments...)
}

func (p *htmlPage) writeChart(plotted chart) {
	p.writeLine("<h2>%s", plotted.Title)
	if len(plotted.Lines) > 1 {
		for _, line := range plotted.Lines {
			p.writeLine(`<span class="%s">― %[1]s</span>`, line.Name)
		}
	}
	p.writeLine(`</h2><svg viewBox="-65 -12 975 258" role="img" aria-label="%s">`, plotted.Title)
	for _, band := range plotted.Bands {
		p.writeLine(`<rect x="%v" width="%v" height="%d"><title>%s</title></rect>`, band.X, band.Width, plotHeight, band.Label)
	}
	for _, tick := range plotted.YTicks {
		p.writeLine(`<line x2="%d" y1="%v" y2="%[2]v"/><text x="-8" y="%[2]v" dy="4" text-anchor="end">%s</text>`, plotWidth, tick.Position, tick.Label)
	}
	for _, tick := range plotted.XTicks {
		p.writeLine(`<text x="%v" y="%d" dy="18" text-anchor="middle">%s</text>`, tick.Position, plotHeight, tick.Label)
	}
	for _, line := range plotted.Lines {
		p.writeLine(`<path class="%s" d="%s"/>`, line.Name, line.Path)
	}
	p.writeLine("</svg>")
}

func (p *htmlPage) writeFaults(faults []FaultRecord) {
	p.writeLine("<h2>Faults</h2>\n<table>\n<tr><th>Start, s</th><th>End, s</th><th>Fault</th><th>Longest commit gap, ms</th></tr>")
	for _, fault := range faults {
		p.writeLine("<tr><td>%.2f</td><td>%.2f</td><td>%s</td><td>%.1f</td></tr>", fault.StartSeconds, fault.EndSeconds, fault.Description, fault.CommitGap)
	}
	p.writeLine("</table>")
}
