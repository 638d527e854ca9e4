package cli

import (
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"
)

const (
	auditProgressInterval = 200 * time.Millisecond
	clearTerminalLine     = "\r\x1b[K"
)

// progressLine overwrites one line of a terminal. It prints nothing to a file or a pipe.
type progressLine struct {
	output   io.Writer
	throttle rate.Sometimes
}

func newProgressLine(stderr io.Writer) *progressLine {
	if !isCharacterDevice(stderr) {
		stderr = io.Discard
	}
	return &progressLine{output: stderr, throttle: rate.Sometimes{Interval: auditProgressInterval}}
}

func (p *progressLine) printLine(format string, arguments ...any) {
	p.throttle.Do(func() { fmt.Fprintf(p.output, clearTerminalLine+format, arguments...) })
}

func (p *progressLine) clearLine() {
	fmt.Fprint(p.output, clearTerminalLine)
}
