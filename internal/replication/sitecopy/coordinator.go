// Package sitecopy decides where a node copies files from, and how fast they cross a link between sites. Package catchup does the copying.
//
// A node copies from its own site if it can. If a whole site is behind, one of its nodes copies across the links and the
// others then copy from it. A source sends across a link only as fast as that forms no queue.
//
// Invariant: no result affects safety. Each one only orders the sources, delays a copy, or limits its rate.
//
// It works while the replica is closed, so it uses requests and not the replica's messages. journal/decisions/211-catch-up-across-sites.md has the figures.
package sitecopy

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	statePath     = "/sites/v1/state"
	maxStateBytes = 4 << 10
	queryTimeout  = time.Second
	// maxQueryCount allows for a first query that includes a handshake, and for late threads.
	maxQueryCount         = 5
	shortestQueryLifetime = time.Minute

	waitInterval = 500 * time.Millisecond
	// A copy counts for progressTimeout after its last progress, which covers the opening of its replica.
	progressTimeout = 15 * time.Second
)

// Options configures a Coordinator. Any goroutine may call its functions.
type Options struct {
	NodeID ledger.NodeID
	Site   string
	// ListPeerIDs returns the other members that are connected.
	ListPeerIDs func() []ledger.NodeID
	// GetMinRoundTrip returns 0 if it is unknown.
	GetMinRoundTrip func(ledger.NodeID) time.Duration
	// Get sends a GET request, as transport.Transport.Get does.
	Get func(ctx context.Context, peerID ledger.NodeID, path string, header http.Header) (*http.Response, error)
	// GetGrowth returns the bytes per second that this node's ledger gains.
	GetGrowth func() float64
}

// state is what a node tells its peers. Release 0.2.0 tells nothing.
type state struct {
	Site string `json:"site,omitempty"`
	// LocalIDs are the peers in its site.
	LocalIDs []ledger.NodeID `json:"local_ids,omitempty"`
	// IsWaiting is set during WaitForTurn, and IsCopying after it while the copy from another site progresses.
	IsWaiting bool `json:"waiting,omitempty"`
	IsCopying bool `json:"copying,omitempty"`

	// shortestQuery is the fastest answer of the peer since shortestQueryAt. On a busy host, the transport's
	// few samples after a start can make a peer of this site look remote.
	shortestQuery   time.Duration
	shortestQueryAt time.Time
}

// Coordinator is one node's part. It is safe for concurrent use.
type Coordinator struct {
	options Options

	mutex sync.Mutex
	// peers holds the last answer of each peer.
	peers     map[ledger.NodeID]state
	isWaiting bool
	// progressAt is zero unless the last copy was from another site.
	progressAt time.Time
	pacers     map[ledger.NodeID]*linkPacer
}

// NewCoordinator performs no I/O.
func NewCoordinator(options Options) *Coordinator {
	return &Coordinator{options: options, peers: map[ledger.NodeID]state{}, pacers: map[ledger.NodeID]*linkPacer{}}
}

// AddRoute serves this node's state to its peers, and passes the rest to routes.
func (c *Coordinator) AddRoute(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != statePath {
			routes.ServeHTTP(writer, request)
			return
		}
		own := state{Site: c.options.Site, LocalIDs: slices.DeleteFunc(c.options.ListPeerIDs(), c.IsRemote)}
		c.mutex.Lock()
		own.IsWaiting, own.IsCopying = c.isWaiting, time.Since(c.progressAt) < progressTimeout
		c.mutex.Unlock()
		_ = json.NewEncoder(writer).Encode(own) // The peer detects a truncated body.
	})
}

// queryPeer fails only without a response. It keeps the peer's site after a failure, but not its activity.
func (c *Coordinator) queryPeer(ctx context.Context, peerID ledger.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout+4*c.options.GetMinRoundTrip(peerID))
	defer cancel()
	known := c.getPeerState(peerID)
	answer, sentAt := state{Site: known.Site, LocalIDs: known.LocalIDs}, time.Now()
	defer func() {
		answer.shortestQuery, answer.shortestQueryAt = known.shortestQuery, known.shortestQueryAt
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.peers[peerID] = answer
	}()
	response, err := c.options.Get(ctx, peerID, statePath, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxStateBytes))
	if err != nil {
		return fmt.Errorf("read the site of node %d: %w", peerID, err)
	}
	if elapsed := time.Since(sentAt); elapsed < known.shortestQuery || time.Since(known.shortestQueryAt) > shortestQueryLifetime {
		known.shortestQuery, known.shortestQueryAt = elapsed, sentAt
	}
	if decoded := (state{}); response.StatusCode == http.StatusOK && json.Unmarshal(body, &decoded) == nil {
		answer = decoded
	}
	return nil
}

func (c *Coordinator) getPeerState(peerID ledger.NodeID) state {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.peers[peerID]
}

// IsRemote reports whether a peer is known to be in another site.
func (c *Coordinator) IsRemote(peerID ledger.NodeID) bool {
	peer, roundTrip := c.getPeerState(peerID), c.options.GetMinRoundTrip(peerID)
	if time.Since(peer.shortestQueryAt) <= shortestQueryLifetime {
		roundTrip = min(roundTrip, peer.shortestQuery)
	}
	return cluster.IsRemote(c.options.Site, peer.Site, roundTrip)
}

// HasSeparateLinks reports whether two peers are in different sites, and this node in a third.
func (c *Coordinator) HasSeparateLinks(firstID, secondID ledger.NodeID) bool {
	if firstID == secondID || !c.IsRemote(firstID) || !c.IsRemote(secondID) {
		return false
	}
	first, second := c.getPeerState(firstID), c.getPeerState(secondID)
	if first.Site != "" && second.Site != "" {
		return first.Site != second.Site
	}
	return !slices.Contains(first.LocalIDs, secondID) && !slices.Contains(second.LocalIDs, firstID)
}

// WaitForTurn returns when hasSource is true of a peer in this site, or when this node is the one of its site that should copy
// from another. It calls onWait with the peer that it waits for. The caller then calls RecordProgress during its copy.
func (c *Coordinator) WaitForTurn(ctx context.Context, hasSource func(ledger.NodeID) bool, onWait func(ledger.NodeID)) error {
	var progressAt time.Time
	c.setActivity(true, time.Time{})
	defer func() { c.setActivity(false, progressAt) }()
	for {
		peerIDs := c.options.ListPeerIDs()
		if c.options.Site == "" && !slices.ContainsFunc(peerIDs, c.IsRemote) {
			return nil
		}
		var queries sync.WaitGroup
		for _, peerID := range peerIDs {
			queries.Go(func() {
				// Nobody waits for a silent peer. Without labels, further queries may show that a peer is near.
				for range maxQueryCount {
					if c.queryPeer(ctx, peerID) != nil || !c.IsRemote(peerID) || c.options.Site != "" {
						return
					}
				}
			})
		}
		queries.Wait()
		localIDs := slices.DeleteFunc(slices.Clone(peerIDs), c.IsRemote)
		if len(localIDs) == len(peerIDs) || slices.ContainsFunc(localIDs, hasSource) {
			return nil
		}
		index := slices.IndexFunc(localIDs, func(peerID ledger.NodeID) bool {
			peer := c.getPeerState(peerID)
			return peer.IsCopying || peer.IsWaiting && peerID < c.options.NodeID
		})
		if index < 0 {
			progressAt = time.Now()
			return nil
		}
		if onWait(localIDs[index]); !timing.SleepContext(ctx, waitInterval) {
			return ctx.Err()
		}
	}
}

func (c *Coordinator) setActivity(isWaiting bool, progressAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWaiting, c.progressAt = isWaiting, progressAt
}

// RecordProgress keeps the other nodes of this site waiting for a copy from another site.
func (c *Coordinator) RecordProgress() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.progressAt.IsZero() {
		c.progressAt = time.Now()
	}
}

// RecordFailure lets another node of this site take its turn at once.
func (c *Coordinator) RecordFailure() {
	c.setActivity(false, time.Time{})
}
