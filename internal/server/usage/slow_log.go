package usage

import (
	"context"
	"log/slog"
	"regexp"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// SlowDuration is shorter than the 300 ms after which a terminal typically abandons an attempt.
	SlowDuration       = 250 * time.Millisecond
	slowLinesPerSecond = 1
	slowLineBurst      = 20
)

// traceparentPattern is the header of W3C Trace Context. Any other text stays out of the log.
var traceparentPattern = regexp.MustCompile(`^[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}$`)

// Stage is a part of the time of a request.
type Stage int

// The stages. docs/operations/usage.md describes them.
const (
	StageAuthorize Stage = iota
	StageReceive
	StageAdmit
	StageCommit
	StageRead
	StageRespond
	stageCount
)

var stageNames = [stageCount]string{"authorize", "receive", "admit", "commit", "read", "respond"}

// Trace divides the time of one request among the stages.
type Trace struct {
	StartedAt time.Time
	elapsed   time.Duration
	stages    [stageCount]time.Duration
}

// EndStage adds the time since the last call, or since StartedAt, to stage.
func (t *Trace) EndStage(stage Stage) {
	elapsed := time.Since(t.StartedAt)
	t.stages[stage] += elapsed - t.elapsed
	t.elapsed = elapsed
}

// GetElapsed returns the time from StartedAt to the last EndStage.
func (t *Trace) GetElapsed() time.Duration {
	return t.elapsed
}

// GetTime returns the time of the last EndStage, which saves reading the clock.
func (t *Trace) GetTime() time.Time {
	return t.StartedAt.Add(t.elapsed)
}

// SlowRequest describes a request in the log. It has no key, value or secret.
type SlowRequest struct {
	Route, Principal, RemoteAddress string
	// Code is that of the error, or empty.
	Code                  string
	ClientID, Traceparent []byte
	RequestNumber         uint64
}

// SlowLog logs slow requests at a bounded rate. It is safe for concurrent use.
type SlowLog struct {
	logger       *slog.Logger
	limiter      *rate.Limiter
	omittedCount atomic.Uint64
}

// NewSlowLog returns a SlowLog that writes to logger.
func NewSlowLog(logger *slog.Logger) *SlowLog {
	return &SlowLog{logger: logger, limiter: rate.NewLimiter(slowLinesPerSecond, slowLineBurst)}
}

// LogRequest logs request, or only counts it if the log has exceeded its rate.
func (l *SlowLog) LogRequest(request SlowRequest, trace *Trace) {
	if !l.limiter.Allow() {
		l.omittedCount.Add(1)
		return
	}
	attributes := []slog.Attr{slog.String("route", request.Route), slog.String("principal", request.Principal), slog.String("remote_address", request.RemoteAddress)}
	if request.RequestNumber != 0 {
		attributes = append(attributes, slog.String("client_id", string(request.ClientID)), slog.Uint64("request_number", request.RequestNumber))
	}
	if traceparentPattern.Match(request.Traceparent) {
		attributes = append(attributes, slog.String("traceparent", string(request.Traceparent)))
	}
	if request.Code != "" {
		attributes = append(attributes, slog.String("code", request.Code))
	}
	attributes = append(attributes, slog.Duration("duration", trace.elapsed.Round(time.Microsecond)))
	for stage, duration := range trace.stages {
		if duration > 0 {
			attributes = append(attributes, slog.Duration(stageNames[stage], duration.Round(time.Microsecond)))
		}
	}
	l.logger.LogAttrs(context.Background(), slog.LevelInfo, "slow request", append(attributes, slog.Uint64("omitted_count", l.omittedCount.Swap(0)))...)
}
