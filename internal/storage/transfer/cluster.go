package transfer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxResponseBytes = 64 << 20
	// RequestTimeout is that of a request on the node. With its response, the request gets transferTimeout.
	RequestTimeout  = 4 * time.Second
	transferTimeout = 10 * time.Second
	// RetryDelay separates two attempts.
	RetryDelay = 100 * time.Millisecond
	// The burst of the rate limit covers a timer that oversleeps by 1/burstsPerSecond, and at least minBurstBytes.
	burstsPerSecond = 20
	minBurstBytes   = 64 << 10
	// Each bytesPerSecondPerRequest of the rate allows one concurrent request, up to MaxConcurrency.
	bytesPerSecondPerRequest = 16 << 20
	// MaxConcurrency bounds Cluster.Concurrency.
	MaxConcurrency = 8
)

// ErrRefused marks a response that no other node or attempt would change.
var ErrRefused = errors.New("the cluster refused the request")

// ErrWrongLedger marks the response of a node that serves another ledger.
var ErrWrongLedger = errors.New("wrong_ledger")

// Cluster reads pages from one node at a time, at a limited rate.
// Only ReadPage is safe for concurrent use. A goroutine that selects nodes needs CloneSource.
type Cluster struct {
	HTTPClient *http.Client
	// LedgerID keeps out the nodes of other ledgers, unless it is empty.
	LedgerID string
	// Header is added to each request.
	Header http.Header
	// Endpoints starts with the node in use.
	Endpoints []string
	// OutageTimeout is how long TryNodes continues without an answer.
	OutageTimeout time.Duration
	// RecordsPath is the route that supplies pages of records.
	RecordsPath   string
	ReceivedBytes *atomic.Int64
	// Concurrency bounds the requests for pages that are in flight.
	Concurrency int

	limiter *rate.Limiter
}

// NewCluster sets the timeout of httpClient, which must allow MaxConcurrency connections and authenticate the requests.
func NewCluster(httpClient *http.Client, endpoints []string, bytesPerSecond int64) *Cluster {
	burstBytes := min(max(bytesPerSecond/burstsPerSecond, minBurstBytes), maxResponseBytes)
	httpClient.Timeout = transferTimeout
	return &Cluster{
		HTTPClient:    httpClient,
		Header:        http.Header{"Ledger-Max-Cluster-Version": {strconv.Itoa(int(ledger.MaxClusterVersion))}},
		Endpoints:     slices.Clone(endpoints),
		RecordsPath:   "/v1/backup/records",
		ReceivedBytes: new(atomic.Int64),
		Concurrency:   int(min(max(bytesPerSecond/bytesPerSecondPerRequest, 1), MaxConcurrency)),
		limiter:       rate.NewLimiter(rate.Limit(bytesPerSecond), int(burstBytes)),
	}
}

// CloneSource returns a source that selects its node independently. It shares the connections and the rate.
func (s *Cluster) CloneSource() *Cluster {
	clone := *s
	clone.Endpoints = slices.Clone(s.Endpoints)
	return &clone
}

// SelectNextNode also reconnects, which lets a load balancer of connections select another node.
func (s *Cluster) SelectNextNode() {
	s.HTTPClient.CloseIdleConnections()
	s.RotateEndpoints()
}

// RotateEndpoints selects the next node, and keeps the connections.
func (s *Cluster) RotateEndpoints() {
	s.Endpoints = append(s.Endpoints[1:], s.Endpoints[0])
}

// ReadPage makes one request to the node in use.
func (s *Cluster) ReadPage(ctx context.Context, target string) ([]byte, error) {
	return s.SendRequest(ctx, http.MethodGet, target)
}

// SendRequest is ReadPage for any method.
func (s *Cluster) SendRequest(ctx context.Context, method, target string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(s.Endpoints[0], "/")+target, nil)
	if err != nil {
		return nil, err
	}
	request.Header = s.Header.Clone()
	if s.LedgerID != "" {
		request.Header.Set("Ledger-Id", s.LedgerID)
	}
	response, err := s.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, maxResponseBytes)+bytes.MinRead))
	if _, err := body.ReadFrom(http.MaxBytesReader(nil, response.Body, maxResponseBytes)); err != nil {
		return nil, fmt.Errorf("read from %s: %w", s.Endpoints[0], err)
	}
	page := body.Bytes()
	if status := response.StatusCode; status != http.StatusOK {
		err := fmt.Errorf("%s answered %d: %.300q", s.Endpoints[0], status, strings.TrimSpace(string(page)))
		switch status {
		case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden:
			err = fmt.Errorf("%w: %w", ErrRefused, err)
		case http.StatusMisdirectedRequest:
			err = fmt.Errorf("%w: %w", ErrWrongLedger, err)
		}
		return nil, err
	}
	s.ReceivedBytes.Add(int64(len(page)))
	for remainingBytes := len(page); remainingBytes > 0 && err == nil; remainingBytes -= s.limiter.Burst() {
		err = s.limiter.WaitN(ctx, min(remainingBytes, s.limiter.Burst()))
	}
	return page, err
}

func (s *Cluster) readPageFromAnyNode(ctx context.Context, target string) (page []byte, err error) {
	err = s.TryNodes(ctx, func() (err error) {
		page, err = s.ReadPage(ctx, target)
		return err
	})
	return page, err
}

// TryNodes repeats request on the nodes in turn, for at most OutageTimeout.
func (s *Cluster) TryNodes(ctx context.Context, request func() error) error {
	foreignCount := 0
	for deadline := time.Now().Add(s.OutageTimeout); ; s.SelectNextNode() {
		err := request()
		if foreignCount++; !errors.As(err, new(*tls.CertificateVerificationError)) && !errors.Is(err, ErrWrongLedger) {
			foreignCount = 0
		}
		switch {
		case err == nil || errors.Is(err, ErrRefused) || foreignCount == len(s.Endpoints):
			return err
		case time.Now().After(deadline):
			return fmt.Errorf("no node answered for %v; the last failure: %w", s.OutageTimeout, err)
		case !timing.SleepContext(ctx, RetryDelay):
			return ctx.Err()
		}
	}
}
