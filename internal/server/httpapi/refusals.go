package httpapi

import (
	"log/slog"
	"net"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/server/service"
)

const (
	refusalLinesPerSecond = 1
	refusalLineBurst      = 20
)

// refusalLog counts every refused credential and right, and logs them at a bounded rate.
type refusalLog struct {
	logger       *slog.Logger
	counters     map[*service.Code]prometheus.Counter
	limiter      *rate.Limiter
	omittedCount atomic.Uint64
}

func newRefusalLog(logger *slog.Logger, registry prometheus.Registerer) *refusalLog {
	counters := promauto.With(registry).NewCounterVec(prometheus.CounterOpts{
		Name: "ledgerkv_access_refusals_total",
		Help: "Requests that were refused for their credential or for a missing right.",
	}, []string{"code"})
	log := &refusalLog{logger: logger, counters: map[*service.Code]prometheus.Counter{}, limiter: rate.NewLimiter(refusalLinesPerSecond, refusalLineBurst)}
	for _, code := range []*service.Code{service.CodeUnauthenticated, service.CodePermissionDenied} {
		log.counters[code] = counters.WithLabelValues(code.Name)
	}
	return log
}

// recordFailure ignores nil and every failure that is no refusal of access. No message holds a secret.
func (l *refusalLog) recordFailure(failure *service.Error, connection net.Conn, routeName string) {
	if failure == nil || l.counters[failure.Code] == nil {
		return
	}
	l.counters[failure.Code].Inc()
	if !l.limiter.Allow() {
		l.omittedCount.Add(1)
		return
	}
	l.logger.Warn("refused access", "remote_address", connection.RemoteAddr().String(), "route", routeName,
		"code", failure.Code.Name, "reason", failure.Message, "omitted_count", l.omittedCount.Swap(0))
}
