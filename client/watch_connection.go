package client

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strings"
	"time"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
)

// watchConnection is one request of a watch to one endpoint.
type watchConnection struct {
	endpoint      *endpoint
	startTime     time.Time
	rotationCount uint64
	// cancel closes the connection.
	cancel context.CancelFunc

	// The result: a failure, or a link and the body of its response.
	failure *Error
	link    *connection
	body    io.Reader
	// ledgerID is empty if neither the response nor the client names the ledger.
	ledgerID string
}

// waitForConnection returns the next request that a node has accepted or that has failed, or nil when ctx ends.
// It starts one after delay. Until the first event it also hedges, and the other requests continue after a failure.
func (w *watchCall) waitForConnection(ctx context.Context, usage callUsage, delay time.Duration) *watchConnection {
	timer := time.NewTimer(delay)
	defer timer.Stop()
	hedgeDelay, isHedge := hedgingDisabled, false
	if w.eventCount == 0 {
		hedgeDelay = w.client.hedging.beginCall(classLinearizableRead)
		defer w.client.hedging.endCall(classLinearizableRead, 0)
	}
	for lastStartTime := time.Now(); ; {
		select {
		case <-ctx.Done():
			return nil
		case opened := <-w.completed:
			delete(w.inFlight, opened.endpoint)
			if opened.failure == nil {
				w.cancelConnections(opened.startTime)
			}
			return opened
		case now := <-timer.C:
			maxCount := w.client.getMaxAttemptCount()
			if hedgeDelay == hedgingDisabled {
				maxCount = 1
			}
			if len(w.inFlight) >= maxCount {
				continue // The next request follows a failure.
			}
			if !isHedge || now.Sub(lastStartTime) >= failoverMultiplier*hedgeDelay || len(w.inFlight) == 1 && w.client.hedging.tryAcquireHedge(now) {
				w.startConnection(ctx, usage)
				isHedge, lastStartTime = true, now
			}
			timer.Reset(hedgeDelay)
		}
	}
}

func (w *watchCall) startConnection(ctx context.Context, usage callUsage) {
	usage = maps.Clone(usage)
	for target := range w.inFlight {
		usage[target] = endpointUsage{inFlight: true}
	}
	target := w.client.balancer.acquireEndpoint(time.Now(), usage)
	if target == nil { // A member may have been removed.
		return
	}
	// A watch is no attempt in flight: it must not divert this client's other calls.
	w.client.balancer.releaseEndpoint(target)
	ctx, cancel := context.WithCancel(ctx)
	opened := &watchConnection{endpoint: target, startTime: time.Now(), rotationCount: target.dialer.rotationCount.Load(), cancel: cancel}
	w.inFlight[target] = opened
	go func() {
		if opened.failure = w.openConnection(ctx, opened); opened.failure != nil {
			cancel()
		}
		w.completed <- opened
	}()
}

// cancelConnections waits for the requests in flight, which read w. It penalizes the endpoints of those that started before winnerStartTime.
func (w *watchCall) cancelConnections(winnerStartTime time.Time) {
	for _, loser := range w.inFlight {
		loser.cancel()
	}
	for len(w.inFlight) > 0 {
		loser := <-w.completed
		delete(w.inFlight, loser.endpoint)
		if loser.startTime.Before(winnerStartTime) {
			w.penalizeConnection(loser)
		}
	}
}

func (w *watchCall) penalizeConnection(failed *watchConnection) {
	failed.endpoint.dialer.rotateAddresses(failed.rotationCount)
	w.client.balancer.penalizeEndpoint(failed.endpoint, time.Now())
}

// openConnection returns once the head of the response has arrived. The connection closes when ctx ends.
func (w *watchCall) openConnection(ctx context.Context, opened *watchConnection) *Error {
	target := opened.endpoint
	dialContext, cancel := context.WithTimeout(ctx, w.getSilenceTimeout())
	defer cancel()
	link, err := dialEndpoint(dialContext, target, &w.client.options)
	if err != nil {
		return newConnectionError(target, err)
	}
	plain := &link.socket
	if target.useTLS {
		plain = &link.monitored.Conn
	}
	*plain = silenceLimitedSocket{*plain, w.getSilenceTimeout}
	context.AfterFunc(ctx, link.closeSocket)

	query := url.Values{"prefix": w.options.Prefixes, "timeout": {watchStartTimeout.String()}}
	if failure := setIDOrTime(query, "after", w.options.After, w.options.AfterTime); failure != nil {
		return failure
	}
	if w.options.Cursor != (Cursor{}) {
		query.Set("after", w.options.Cursor.String())
	}
	if w.options.PartitionCount != 0 || w.options.PartitionIndex != 0 {
		query.Set("partition", fmt.Sprintf("%d/%d", w.options.PartitionIndex, w.options.PartitionCount))
	}
	ledgerID := w.client.getLedgerID()
	if err := link.writeRequest(&request{target: "/v1/watch?" + query.Encode()}, ledgerID); err != nil {
		return newConnectionError(target, err)
	}
	// The body is not closed, since that would read it to its end. The socket is.
	reply, err := http.ReadResponse(bufio.NewReader(link.socket), nil)
	if err != nil {
		return newConnectionError(target, err)
	}
	ledgerID = cmp.Or(reply.Header.Get(headerLedgerID), strings.TrimPrefix(ledgerID, anyLedgerID))
	if mismatch := w.client.checkLedgerID(target, ledgerID); mismatch != nil {
		return mismatch
	}
	w.client.recordResponse(target, ledgerID, reply.StatusCode, reply.Header.Get(cluster.AdvertisementHeader), reply.Header.Get(succession.AnnouncementHeader))
	if reply.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(io.LimitReader(reply.Body, maxResponseHeadBytes)) // decodeFailure accepts any part.
		failure := decodeFailure(target, response{statusCode: reply.StatusCode, body: body})
		if failure.Code == ErrInvalidResponse && w.eventCount > 0 {
			failure.Code = ErrUnavailable // The endpoints have served this watch, so the page is that of a gateway whose link is down.
		}
		return w.client.retryWithCurrentCertificate(link, failure)
	}
	opened.link, opened.body = link, reply.Body
	opened.ledgerID = ledgerID
	return nil
}
