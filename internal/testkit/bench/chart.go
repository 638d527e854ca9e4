package bench

import (
	"fmt"
	"math"
	"strings"
)

// The plot area, in SVG units. The origin is its top left corner.
const (
	plotWidth  = 880
	plotHeight = 220
)

type chart struct {
	Title          string
	XTicks, YTicks []chartTick
	Lines          []chartLine
	Bands          []chartBand
}

type chartTick struct {
	Position float64
	Label    string
}

type chartLine struct {
	Name, Path string
}

type chartBand struct {
	X, Width float64
	Label    string
}

func roundCoordinate(coordinate float64) float64 {
	return math.Round(coordinate*10) / 10
}

func (r Report) computeX(seconds float64) float64 {
	return roundCoordinate(min(seconds/r.DurationSeconds, 1) * plotWidth)
}

func computeY(fraction float64) float64 {
	return roundCoordinate((1 - min(max(fraction, 0), 1)) * plotHeight)
}

// chooseTickStep returns 1, 2 or 5 times a power of ten, for at most tickCount steps.
func chooseTickStep(maximum, tickCount float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(maximum/tickCount)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power*tickCount >= maximum {
			return factor * power
		}
	}
	return 10 * power
}

func (r Report) newChart(title string) chart {
	created := chart{Title: title}
	step := chooseTickStep(r.DurationSeconds, 12)
	for index := 0.0; index*step <= r.DurationSeconds; index++ {
		created.XTicks = append(created.XTicks, chartTick{r.computeX(index * step), fmt.Sprintf("%.6g s", index*step)})
	}
	for _, injected := range r.Faults {
		start := r.computeX(injected.StartSeconds)
		created.Bands = append(created.Bands, chartBand{start, roundCoordinate(max(r.computeX(injected.EndSeconds)-start, 1)), injected.Description})
	}
	return created
}

// drawPath spaces pointCount points evenly, and breaks the line at each for which getFraction returns false.
func (r Report) drawPath(pointCount int, getFraction func(index int) (float64, bool)) string {
	var path strings.Builder
	command := 'M'
	for index := range pointCount {
		fraction, isPresent := getFraction(index)
		if !isPresent {
			command = 'M'
			continue
		}
		fmt.Fprintf(&path, "%c%g %g", command, r.computeX((float64(index)+0.5)*r.DurationSeconds/float64(pointCount)), computeY(fraction))
		command = 'L'
	}
	return path.String()
}

// newLinearChart returns a chart whose axis runs from 0 to top, which is at least maximum.
func (r Report) newLinearChart(title string, maximum float64) (drawn chart, top float64) {
	maximum = max(maximum, 5)
	step := chooseTickStep(maximum, 5)
	drawn, top = r.newChart(title), math.Ceil(maximum/step)*step
	for value := 0.0; value <= top; value += step {
		drawn.YTicks = append(drawn.YTicks, chartTick{computeY(value / top), fmt.Sprintf("%.0f", value)})
	}
	return drawn, top
}

func (r Report) drawThroughput(title string, statistics *Statistics) chart {
	maximum := 0.0
	for _, interval := range statistics.Intervals {
		maximum = max(maximum, interval.SuccessPerSecond)
	}
	drawn, top := r.newLinearChart(title, maximum)
	drawn.Lines = []chartLine{{"rate", r.drawPath(len(statistics.Intervals), func(index int) (float64, bool) {
		return statistics.Intervals[index].SuccessPerSecond / top, true
	})}}
	return drawn
}

// drawResource draws one line per process, with a gap while it was stopped.
func (r Report) drawResource(plotted resource) chart {
	maximum := 0.0
	for _, sample := range r.Samples {
		for _, process := range sample {
			maximum = max(maximum, plotted.getValue(process))
		}
	}
	drawn, top := r.newLinearChart(plotted.name, maximum)
	drawn.Bands = nil
	for processIndex, process := range r.Samples[0] {
		drawn.Lines = append(drawn.Lines, chartLine{process.Name, r.drawPath(len(r.Samples), func(index int) (float64, bool) {
			value := plotted.getValue(r.Samples[index][processIndex])
			return value / top, value > 0
		})})
	}
	return drawn
}

// drawLatency uses a logarithmic axis from 0.1 ms.
func (r Report) drawLatency(title string, statistics *Statistics) chart {
	const minExponent = -1
	maxExponent := max(1, math.Ceil(math.Log10(float64(statistics.Latency.Max))))
	getFraction := func(exponent float64) float64 { return (exponent - minExponent) / (maxExponent - minExponent) }
	drawn := r.newChart(title)
	for exponent := float64(minExponent); exponent <= maxExponent; exponent++ {
		drawn.YTicks = append(drawn.YTicks, chartTick{computeY(getFraction(exponent)), fmt.Sprintf("%.7g", math.Pow(10, exponent))})
	}
	for index, name := range []string{"p50", "p90", "p99", "max"} {
		drawn.Lines = append(drawn.Lines, chartLine{name, r.drawPath(len(statistics.Intervals), func(intervalIndex int) (float64, bool) {
			latency := statistics.Intervals[intervalIndex].Latency
			value := []Milliseconds{latency.P50, latency.P90, latency.P99, latency.Max}[index]
			return getFraction(math.Log10(float64(value))), latency.Count > 0
		})})
	}
	return drawn
}
