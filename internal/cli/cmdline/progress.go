package cmdline

import (
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"
)

const (
	ProgressInterval  = 200 * time.Millisecond
	ClearTerminalLine = "\r\x1b[K"
)

// ProgressLine overwrites one line of a terminal. It prints nothing to a file or a pipe.
type ProgressLine struct {
	output   io.Writer
	throttle rate.Sometimes
}

func NewProgressLine(stderr io.Writer) *ProgressLine {
	if !IsCharacterDevice(stderr) {
		stderr = io.Discard
	}
	return &ProgressLine{output: stderr, throttle: rate.Sometimes{Interval: ProgressInterval}}
}

func (p *ProgressLine) PrintLine(format string, arguments ...any) {
	p.throttle.Do(func() { fmt.Fprintf(p.output, ClearTerminalLine+format, arguments...) })
}

func (p *ProgressLine) ClearLine() {
	fmt.Fprint(p.output, ClearTerminalLine)
}
