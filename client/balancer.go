package client

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// An endpoint is penalized for a jittered interval, which doubles if it fails
// again soon afterwards. Its clients return one by one as their penalties expire.
const (
	minPenalty = 2 * time.Second
	maxPenalty = 16 * time.Second
)

// endpoint is one node's client port.
type endpoint struct {
	url     string
	host    string // the Host header
	address string // host:port
	useTLS  bool
	index   int // in balancer.endpoints
	// authorization is the Authorization header, or empty.
	authorization string
	// tlsConfig is created by the first dial. It caches this node's session.
	tlsConfig *atomic.Pointer[tls.Config]

	// Guarded by balancer.mutex.
	attemptCount   int // in flight
	failureCount   int // consecutive
	penalizedUntil time.Time
	// draining is set while an attempt that no call awaits is in flight.
	draining bool
}

func parseEndpoint(text string) (*endpoint, error) {
	parsed, err := url.Parse(strings.TrimSuffix(strings.TrimSpace(text), "/"))
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" ||
		parsed.User != nil || parsed.Path != "" || parsed.RawQuery != "" || parsed.Fragment != "" {
		return nil, fmt.Errorf("endpoint %.128q is not of the form http://HOST:PORT or https://HOST:PORT", text)
	}
	return &endpoint{
		url:     parsed.Scheme + "://" + parsed.Host,
		host:    parsed.Host,
		address: net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme)),
		useTLS:  parsed.Scheme == "https",

		tlsConfig: new(atomic.Pointer[tls.Config]),
	}, nil
}

// setToken makes every request to the endpoint carry token, unless that is empty.
func (e *endpoint) setToken(token string) error {
	if token == "" {
		return nil
	}
	if host, _, _ := net.SplitHostPort(e.address); !e.useTLS && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return fmt.Errorf("endpoint %.128q would receive the token unencrypted; use https", e.url)
	}
	e.authorization = "Bearer " + token
	return nil
}

// getTLSConfig returns base with a session cache for this endpoint. A shared cache
// is keyed by host name, and would mix the sessions of the nodes on one host.
func (e *endpoint) getTLSConfig(base *tls.Config) *tls.Config {
	config := e.tlsConfig.Load()
	if config == nil {
		config = cmp.Or(base.Clone(), &tls.Config{})
		config.DynamicRecordSizingDisabled = true
		if config.ClientSessionCache == nil {
			config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		}
		e.tlsConfig.Store(config)
	}
	return config
}

// balancer selects the endpoint of each attempt. Every client has its own
// random order of endpoints, so a failed node's clients spread over the others.
type balancer struct {
	mutex     sync.Mutex
	endpoints []*endpoint
}

func newBalancer(urls []string, preferredURL string) (*balancer, error) {
	urls = slices.Clone(urls)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	if preferredURL != "" {
		index := slices.Index(urls, preferredURL)
		if index < 0 {
			return nil, fmt.Errorf("Options.PreferredEndpoint %.128q is not in Options.Endpoints", preferredURL)
		}
		urls[0], urls[index] = urls[index], urls[0]
	}
	b := &balancer{}
	for _, text := range urls {
		parsed, err := parseEndpoint(text)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(b.endpoints, func(other *endpoint) bool { return other.url == parsed.url }) {
			parsed.index = len(b.endpoints)
			b.endpoints = append(b.endpoints, parsed)
		}
	}
	return b, nil
}

// endpointUsage is one call's use of one endpoint.
type endpointUsage struct {
	attemptCount int
	inFlight     bool
}

// acquireEndpoint starts an attempt on the result of selectEndpointLocked.
func (b *balancer) acquireEndpoint(now time.Time, usage []endpointUsage) *endpoint {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	selected := b.selectEndpointLocked(now, usage)
	selected.attemptCount++
	return selected
}

// selectStandby returns the endpoint of a new call's hedge. It needs two endpoints.
func (b *balancer) selectStandby(now time.Time) *endpoint {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	usage := make([]endpointUsage, len(b.endpoints))
	usage[b.selectEndpointLocked(now, nil).index].inFlight = true
	return b.selectEndpointLocked(now, usage)
}

// selectEndpointLocked selects an endpoint on which the call has no attempt in
// flight; one must exist. usage is indexed like b.endpoints, or nil for a first
// attempt. The criteria are, in order: fewest attempts by this call, not
// draining, earliest end of a penalty, fewest attempts in flight, and this
// client's order.
func (b *balancer) selectEndpointLocked(now time.Time, usage []endpointUsage) *endpoint {
	var best *endpoint
	var bestRank [4]int64
	for index, candidate := range b.endpoints {
		rank := [4]int64{3: int64(candidate.attemptCount)}
		if usage != nil {
			if usage[index].inFlight {
				continue
			}
			rank[0] = int64(usage[index].attemptCount)
		}
		if candidate.draining {
			rank[1] = 1
		}
		if now.Before(candidate.penalizedUntil) {
			rank[2] = int64(candidate.penalizedUntil.Sub(now))
		}
		if best == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
			best, bestRank = candidate, rank
		}
	}
	return best
}

// swapDraining sets target.draining and returns its previous value.
func (b *balancer) swapDraining(target *endpoint, draining bool) (wasDraining bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	wasDraining, target.draining = target.draining, draining
	return wasDraining
}

// releaseEndpoint ends an attempt that acquireEndpoint started.
func (b *balancer) releaseEndpoint(target *endpoint) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	target.attemptCount--
}

// penalizeEndpoint makes target a last choice for an interval.
func (b *balancer) penalizeEndpoint(target *endpoint, now time.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case now.Before(target.penalizedUntil):
		return // Concurrent calls that observe one failure count it once.
	case now.After(target.penalizedUntil.Add(minPenalty)):
		target.failureCount = 0
	}
	target.penalizedUntil = now.Add(computeBackoff(minPenalty, maxPenalty, target.failureCount))
	target.failureCount++
}

// computeBackoff returns a random delay in the upper half of
// min(initial * 2^retryCount, limit).
func computeBackoff(initial, limit time.Duration, retryCount int) time.Duration {
	const maxExponent = 16
	delay := min(initial<<min(retryCount, maxExponent), limit)
	return delay/2 + rand.N(delay/2)
}
