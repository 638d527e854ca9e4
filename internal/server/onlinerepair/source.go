package onlinerepair

import (
	"context"
	"net/http"
	"sync/atomic"

	"hubbard.example/ledgerkv/internal/base/pacing"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/network/transport"
	"hubbard.example/ledgerkv/internal/replication/catchup"
	"hubbard.example/ledgerkv/internal/replication/repair"
)

// SourceRoute answers the peers' requests for files. It outlives a replica.
type SourceRoute struct {
	// Absence answers catchup.AbsencePath, also while no replica is open.
	Absence http.Handler
	// handler is nil unless a replica is open and its store is trusted.
	handler atomic.Pointer[http.Handler]
}

// ServeHTTP implements http.Handler.
func (s *SourceRoute) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == catchup.AbsencePath {
		s.Absence.ServeHTTP(writer, request)
	} else if handler := s.handler.Load(); handler != nil {
		(*handler).ServeHTTP(writer, request)
	} else {
		http.Error(writer, "replica is closed or damaged", http.StatusServiceUnavailable)
	}
}

// ReleaseAllLeases makes each peer that copies from this replica start again.
func (r *Repairer) ReleaseAllLeases() {
	if source := r.source.Load(); source != nil {
		source.ReleaseAllLeases()
	}
}

// HasRebuildingPeer reports whether a peer holds a lease, as each one that copies files does at every member.
func (r *Repairer) HasRebuildingPeer() bool {
	source := r.source.Load()
	return source != nil && source.HasLease()
}

// servePeers makes the replica a source for catch-up, unless its store is damaged.
func (r *Repairer) servePeers(ctx context.Context) {
	if r.Health.NeedsRebuild() {
		return
	}
	source := catchup.NewSource(r.Current.Replica.GetStore(), r.Current.Replica.GetChunks())
	defer source.Close()
	r.source.Store(source)
	source.ReportDamage = func(err error) {
		// A request that outlives the replica may fail because of the repair itself.
		if ctx.Err() == nil {
			r.ReportDamage(err)
		}
	}
	r.Route.handler.Store(new(r.paceResponses(catchup.NewHandler(source, source.ReportDamage))))
	defer r.Route.handler.Store(nil)
	for timing.SleepContext(ctx, catchup.LeaseInterval) {
		source.ExpireLeases()
	}
}

// releaseLeases lets peers remove the files that they retain for an interrupted
// catch-up of this node, once it is ready and so will not resume. A lease that it cannot release expires.
func (r *Repairer) releaseLeases(ctx context.Context) {
	for !r.IsReady() {
		if !timing.SleepUntilTick(ctx, repair.PollInterval) {
			return
		}
	}
	for _, peer := range r.Peers.ListSources(0) {
		_ = peer.ReleaseLease(ctx, r.Config.NodeID)
	}
}

// paceResponses limits a catch-up at its source, since the receiver has no commits by which to judge a disk.
func (r *Repairer) paceResponses(handler http.Handler) http.Handler {
	return r.Peers.Sites.PaceResponses(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler.ServeHTTP(pacedResponseWriter{writer, func(bytes int) error { return r.SourceLimiter.WaitN(request.Context(), bytes) }}, request)
	}), transport.GetSenderID)
}

// pacedResponseWriter does not delay a small write, for which a peer's client may be waiting.
type pacedResponseWriter struct {
	http.ResponseWriter
	throttle pacing.Throttle
}

func (w pacedResponseWriter) Write(data []byte) (int, error) {
	if len(data) >= pacing.ThrottleUnitBytes {
		if err := w.throttle(len(data)); err != nil {
			return 0, err
		}
	}
	return w.ResponseWriter.Write(data)
}
