package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/storage/archive"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxResponseBytes = 64 << 20
	// A request gets requestTimeout on the node, and transferTimeout in total.
	requestTimeout  = 4 * time.Second
	transferTimeout = 10 * time.Second
	statusTimeout   = time.Second
	retryDelay      = 100 * time.Millisecond
	// The burst of the rate limit covers a timer that oversleeps by 1/burstsPerSecond, and at least minBurstBytes.
	burstsPerSecond = 20
	minBurstBytes   = 64 << 10
	// Each bytesPerSecondPerRequest of the rate allows one concurrent request, up to maxConcurrency.
	bytesPerSecondPerRequest = 16 << 20
	maxConcurrency           = 8
)

// errRefused marks a response that no other node or attempt would change.
var errRefused = errors.New("the cluster refused the request")

// clusterSource reads pages from one node at a time, at a limited rate.
// Only readPage is safe for concurrent use. A goroutine that selects nodes needs cloneSource.
type clusterSource struct {
	httpClient *http.Client
	// ledgerID keeps out the nodes of other ledgers. It is empty until an option or a plan names it.
	ledgerID string
	// snapshotSelection applies to the next plans.
	snapshotSelection archive.SnapshotSelection
	// endpoints starts with the node in use.
	endpoints     []string
	outageTimeout time.Duration
	limiter       *rate.Limiter
	receivedBytes *atomic.Int64
	// concurrency bounds the requests for pages that are in flight.
	concurrency int
}

func newClusterSource(options Options) *clusterSource {
	burstBytes := min(max(options.BytesPerSecond/burstsPerSecond, minBurstBytes), maxResponseBytes)
	httpClient := options.Client.NewHTTPClient(maxConcurrency + 1)
	httpClient.Timeout = transferTimeout
	selection := archive.SelectNewest
	if options.SkipHistory {
		selection = archive.SelectAny
	}
	return &clusterSource{
		snapshotSelection: selection,
		httpClient:        httpClient,
		ledgerID:          options.Client.LedgerID,
		endpoints:         slices.Clone(options.Client.ResolveEndpoints()),
		outageTimeout:     options.OutageTimeout,
		limiter:           rate.NewLimiter(rate.Limit(options.BytesPerSecond), int(burstBytes)),
		receivedBytes:     new(atomic.Int64),
		concurrency:       int(min(max(options.BytesPerSecond/bytesPerSecondPerRequest, 1), maxConcurrency)),
	}
}

// cloneSource returns a source that selects its node independently. It shares the connections and the rate.
func (s *clusterSource) cloneSource() *clusterSource {
	clone := *s
	clone.endpoints = slices.Clone(s.endpoints)
	return &clone
}

// sortEndpoints prefers node preferredID, whose tables the backup has, and then any follower.
func (s *clusterSource) sortEndpoints(ctx context.Context, connection *client.Client, preferredID ledger.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	ranks, formerEndpoints := make([]int, len(s.endpoints)), connection.GetEndpoints()
	var requests sync.WaitGroup
	for index, endpoint := range s.endpoints {
		requests.Go(func() {
			switch status, err := connection.GetNodeStatus(ctx, endpoint); {
			case err != nil:
				ranks[index] = 3
			case status.NodeID == preferredID:
			case status.Role == "follower":
				ranks[index] = 1
			default:
				ranks[index] = 2
			}
		})
	}
	requests.Wait()
	// The responses may have named new members.
	for _, endpoint := range connection.GetEndpoints() {
		if !slices.Contains(formerEndpoints, endpoint) && !slices.Contains(s.endpoints, endpoint) {
			s.endpoints, ranks = append(s.endpoints, endpoint), slices.Concat(ranks, []int{2})
		}
	}
	unsorted := slices.Clone(s.endpoints)
	getRank := func(endpoint string) int { return ranks[slices.Index(unsorted, endpoint)] }
	slices.SortStableFunc(s.endpoints, func(left, right string) int { return cmp.Compare(getRank(left), getRank(right)) })
}

// selectNextNode also reconnects, which lets a load balancer of connections select another node.
func (s *clusterSource) selectNextNode() {
	s.httpClient.CloseIdleConnections()
	s.endpoints = append(s.endpoints[1:], s.endpoints[0])
}

// readPage makes one request to the node in use.
func (s *clusterSource) readPage(ctx context.Context, target string) ([]byte, error) {
	return s.sendRequest(ctx, http.MethodGet, target)
}

func (s *clusterSource) sendRequest(ctx context.Context, method, target string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(s.endpoints[0], "/")+target, nil)
	if err != nil {
		return nil, err
	}
	if s.ledgerID != "" {
		request.Header.Set("Ledger-Id", s.ledgerID)
	}
	request.Header.Set("Ledger-Max-Cluster-Version", strconv.Itoa(int(ledger.MaxClusterVersion)))
	request.Header.Set("Ledger-Snapshot", string(s.snapshotSelection))
	response, err := s.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body := bytes.NewBuffer(make([]byte, 0, min(response.ContentLength, maxResponseBytes)+bytes.MinRead))
	if _, err := body.ReadFrom(http.MaxBytesReader(nil, response.Body, maxResponseBytes)); err != nil {
		return nil, fmt.Errorf("read from %s: %w", s.endpoints[0], err)
	}
	page := body.Bytes()
	if status := response.StatusCode; status != http.StatusOK {
		err := fmt.Errorf("%s answered %d: %.300q", s.endpoints[0], status, strings.TrimSpace(string(page)))
		switch status {
		case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden:
			err = fmt.Errorf("%w: %w", errRefused, err)
		case http.StatusMisdirectedRequest:
			err = fmt.Errorf("%w: %w", client.ErrWrongLedger, err)
		}
		return nil, err
	}
	s.receivedBytes.Add(int64(len(page)))
	for remainingBytes := len(page); remainingBytes > 0 && err == nil; remainingBytes -= s.limiter.Burst() {
		err = s.limiter.WaitN(ctx, min(remainingBytes, s.limiter.Burst()))
	}
	return page, err
}

func (s *clusterSource) readPageFromAnyNode(ctx context.Context, target string) (page []byte, err error) {
	err = s.tryNodes(ctx, func() (err error) {
		page, err = s.readPage(ctx, target)
		return err
	})
	return page, err
}

// tryNodes repeats request on the nodes in turn, for at most outageTimeout.
func (s *clusterSource) tryNodes(ctx context.Context, request func() error) error {
	foreignCount := 0
	for deadline := time.Now().Add(s.outageTimeout); ; s.selectNextNode() {
		err := request()
		if foreignCount++; !errors.As(err, new(*tls.CertificateVerificationError)) && !errors.Is(err, client.ErrWrongLedger) {
			foreignCount = 0
		}
		switch {
		case err == nil || errors.Is(err, errRefused) || foreignCount == len(s.endpoints):
			return err
		case time.Now().After(deadline):
			return fmt.Errorf("no node answered for %v; the last failure: %w", s.outageTimeout, err)
		case !timing.SleepContext(ctx, retryDelay):
			return ctx.Err()
		}
	}
}
