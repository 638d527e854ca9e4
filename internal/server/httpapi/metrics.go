package httpapi

import (
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// serverMetrics holds the API's metrics. No label value comes from a request.
type serverMetrics struct {
	requests    *prometheus.CounterVec
	durations   *prometheus.HistogramVec
	streamLines *prometheus.CounterVec
	// unmatched records the requests that have no route.
	unmatched *routeMetrics
}

func newServerMetrics(server *Server) *serverMetrics {
	factory := promauto.With(server.registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ledgerkv_http_connections",
		Help: "Open client connections.",
	}, func() float64 { return float64(server.admission.GetConnectionCount()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ledgerkv_http_body_bytes",
		Help: "Bytes of request and response bodies in flight that count against the memory budget.",
	}, func() float64 { return float64(server.admission.GetReservedBytes()) })
	metrics := &serverMetrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ledgerkv_http_requests_total",
			Help: "Client requests by route and HTTP status code.",
		}, []string{"route", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "ledgerkv_http_request_duration_seconds",
			Help:    "Time from the end of a request's headers to the start of its response.",
			Buckets: prometheus.ExponentialBuckets(125e-6, 2, 18),
		}, []string{"route"}),
		streamLines: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "ledgerkv_http_stream_lines_total",
			Help: "Result lines of transaction streams: committed, or an error code.",
		}, []string{"result"}),
	}
	metrics.unmatched = metrics.newRouteMetrics("unmatched")
	return metrics
}

// routeMetrics caches the series of one route, which avoids hashing labels per request.
type routeMetrics struct {
	requests *prometheus.CounterVec
	duration prometheus.Observer
	// counters holds a prometheus.Counter per HTTP status code that has occurred.
	counters [600]atomic.Value
}

func (m *serverMetrics) newRouteMetrics(routeName string) *routeMetrics {
	return &routeMetrics{
		requests: m.requests.MustCurryWith(prometheus.Labels{"route": routeName}),
		duration: m.durations.WithLabelValues(routeName),
	}
}

func (m *routeMetrics) recordRequest(httpStatus int, duration time.Duration) {
	m.countRequest(httpStatus)
	m.duration.Observe(duration.Seconds())
}

func (m *routeMetrics) countRequest(httpStatus int) {
	counter, found := m.counters[httpStatus].Load().(prometheus.Counter)
	if !found {
		counter = m.requests.WithLabelValues(strconv.Itoa(httpStatus))
		m.counters[httpStatus].Store(counter)
	}
	counter.Inc()
}
