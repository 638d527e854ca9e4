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

	"hubbard.example/ledgerkv/internal/base/timing"
)

// An endpoint is penalized for a jittered interval, which doubles if it fails
// again soon afterwards. Its clients return one by one as their penalties expire.
const (
	minPenalty = 2 * time.Second
	maxPenalty = 16 * time.Second
)

var defaultPorts = map[string]string{"http": "80", "https": "443"}

// endpoint is one node's client port.
type endpoint struct {
	url     string
	host    string // the Host header
	address string // host:port
	useTLS  bool
	dialer  *rotatingDialer
	// authorization is the Authorization header, or empty.
	authorization string
	// tlsConfig is created by the first dial. It caches this node's session.
	tlsConfig *atomic.Pointer[tls.Config]
	// discovery is nil if the client's endpoints are fixed.
	discovery *endpointDiscovery
	// avoidsProbePath changes when a probe gets a 5xx status, as from a proxy that does not route its path.
	avoidsProbePath *atomic.Bool

	// Guarded by balancer.mutex.
	attemptCount   int // in flight
	failureCount   int // consecutive
	penalizedUntil time.Time
	// draining is set while an attempt that no call awaits is in flight.
	draining bool
	// isSilent is set from an attempt without a response until a probe has one, so that no call waits to test the endpoint.
	isSilent, isProbing bool
	probedAt            time.Time
	// roundTrip is 0 until a probe has measured it.
	roundTrip time.Duration
	distance  distance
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
		address: net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), defaultPorts[parsed.Scheme])),
		useTLS:  parsed.Scheme == "https",

		dialer:          &rotatingDialer{lookupHost: net.DefaultResolver.LookupHost},
		tlsConfig:       new(atomic.Pointer[tls.Config]),
		avoidsProbePath: new(atomic.Bool),
	}, nil
}

func (e *endpoint) hasAddress(address string) bool {
	return strings.EqualFold(e.address, address)
}

func (e *endpoint) getProbeTarget() string {
	if e.avoidsProbePath.Load() {
		return transactionsPath
	}
	return probePath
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

// getTLSConfig returns options.TLSConfig with a session cache for this endpoint. A shared cache
// is keyed by host name, and would mix the sessions of the nodes on one host.
func (e *endpoint) getTLSConfig(options *Options) *tls.Config {
	config := e.tlsConfig.Load()
	if config == nil {
		config = cmp.Or(options.TLSConfig.Clone(), &tls.Config{})
		config.DynamicRecordSizingDisabled = true
		if config.ClientSessionCache == nil {
			config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		}
		if e.discovery != nil {
			e.discovery.requireMemberCertificate(config)
		}
		e.tlsConfig.Store(config)
	}
	if roots := options.getRoots(0); roots != config.RootCAs {
		// crypto/tls resumes a session only if its chain still ends in RootCAs.
		config = config.Clone()
		config.RootCAs = roots
		e.tlsConfig.Store(config)
	}
	return config
}

// balancer selects the endpoint of each attempt. Every client has its own
// random order of endpoints, so a failed node's clients spread over the others.
type balancer struct {
	mutex sync.Mutex
	// endpoints is replaced, and never modified.
	endpoints []*endpoint
	// preferred, unless nil, stays first.
	preferred    *endpoint
	nextSurveyAt time.Time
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
			b.endpoints = append(b.endpoints, parsed)
		}
	}
	if preferredURL != "" {
		b.preferred = b.endpoints[0]
	}
	return b, nil
}

// listEndpoints returns a slice that must not be modified.
func (b *balancer) listEndpoints() []*endpoint {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.endpoints
}

// replaceEndpoints keeps the order of the endpoints that remain. The others follow those or,
// with shufflesAdded, get any position, so that a new member takes its share of the clients.
func (b *balancer) replaceEndpoints(endpoints []*endpoint, shufflesAdded bool) (removed []*endpoint) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var ordered []*endpoint
	for _, target := range b.endpoints {
		if slices.Contains(endpoints, target) {
			ordered = append(ordered, target)
		} else {
			removed = append(removed, target)
		}
	}
	minIndex := len(ordered)
	if shufflesAdded {
		minIndex = slices.Index(ordered, b.preferred) + 1
	}
	for _, target := range endpoints {
		if !slices.Contains(ordered, target) {
			ordered = slices.Insert(ordered, minIndex+rand.N(len(ordered)-minIndex+1), target)
		}
	}
	b.endpoints = ordered
	return removed
}

// endpointUsage is one call's use of one endpoint.
type endpointUsage struct {
	attemptCount int
	inFlight     bool
}

type callUsage map[*endpoint]endpointUsage

// acquireEndpoint starts an attempt on the result of selectEndpointLocked.
func (b *balancer) acquireEndpoint(now time.Time, usage callUsage) *endpoint {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	selected := b.selectEndpointLocked(now, usage)
	if selected != nil {
		selected.attemptCount++
	}
	return selected
}

// selectFirstAndStandby returns the endpoints of a new call and of its hedge. The second is nil if there is only one.
func (b *balancer) selectFirstAndStandby(now time.Time) (first, standby *endpoint) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	first = b.selectEndpointLocked(now, nil)
	return first, b.selectEndpointLocked(now, callUsage{first: {inFlight: true}})
}

// selectEndpointLocked selects an endpoint on which the call has no attempt in
// flight, or nil if there is none. usage is nil for a first
// attempt. The criteria are, in order: fewest attempts by this call, not
// draining or silent, earliest end of a penalty, distance, fewest attempts in
// flight, and this client's order.
func (b *balancer) selectEndpointLocked(now time.Time, usage callUsage) *endpoint {
	var best *endpoint
	var bestRank [5]int64
	for _, candidate := range b.endpoints {
		rank := [5]int64{3: int64(candidate.distance), 4: int64(candidate.attemptCount)}
		if usage != nil {
			if usage[candidate].inFlight {
				continue
			}
			rank[0] = int64(usage[candidate].attemptCount)
		}
		if candidate.draining || candidate.isSilent {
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

func (b *balancer) markSilent(target *endpoint) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	target.isSilent = true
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
	delay := timing.ComputeBackoff(initial, limit, retryCount)
	return delay/2 + rand.N(delay/2)
}
