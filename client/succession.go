package client

import (
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"hubbard.example/ledgerkv/internal/model/succession"
)

const (
	// lookupInterval is the mean time between two requests for a statement while the cluster fails. Each costs a handshake, from every terminal.
	lookupInterval = 1500 * time.Millisecond
	// lookupTimeout bounds each step of such a request, since it needs three round trips.
	lookupTimeout = 2 * time.Second
	// silenceInterval separates the requests for a statement during a call that gets no answer, as from a site without power.
	silenceInterval = 2 * time.Second
	// maxStandbyLookups precede the failure of a call. A majority of five standby nodes includes one of any three.
	maxStandbyLookups = 3
)

// Succession says that another ledger has taken the place of the client's.
type Succession struct {
	PredecessorID, SuccessorID string
	// LastKeptID is the last transaction of the predecessor that the successor has. Any later one is lost, even if it was reported as committed.
	LastKeptID TransactionID
}

// successorLookup admits one request for a statement at a time.
type successorLookup struct {
	mutex  sync.Mutex
	nextAt time.Time
}

type pinnedLedgerKey struct{}

// pinLedger makes the calls with the result fail with ErrWrongLedger, where they would continue in a successor of ledgerID.
func pinLedger(ctx context.Context, ledgerID string) context.Context {
	return context.WithValue(ctx, pinnedLedgerKey{}, ledgerID)
}

// recordAnnouncement takes the succession key and the standby from a response of ledger ledgerID.
func (d *memberDiscovery) recordAnnouncement(ledgerID, header string) {
	announced, err := succession.ParseAnnouncement(header)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	known, knownErr := succession.ParseAnnouncement(d.known.Succession)
	if err == nil && !d.hasLeftLocked(ledgerID) && (knownErr != nil || announced.Version > known.Version) {
		d.known.LedgerID, d.known.Succession = ledgerID, announced.Format()
		d.startSaveLocked()
	}
}

func (d *memberDiscovery) hasLeftLocked(ledgerID string) bool {
	return slices.Contains(d.known.PredecessorIDs, ledgerID)
}

// hasLeftLedger reports whether the client has followed a successor of the ledger with that client tag.
func (c *Client) hasLeftLedger(tag string) bool {
	if c.discovery == nil {
		return false
	}
	c.discovery.mutex.Lock()
	defer c.discovery.mutex.Unlock()
	return slices.ContainsFunc(c.discovery.known.PredecessorIDs, func(id string) bool { return strings.HasPrefix("@"+id, tag) })
}

// selectLookupSource returns the URL to ask after source has failed, or "" if the cluster probably still serves. A nil failure stands for a silent cluster.
func (d *memberDiscovery) selectLookupSource(source *endpoint, failure *Error) string {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	announced, err := succession.ParseAnnouncement(d.known.Succession)
	if err != nil {
		return ""
	}
	endpoints, failedCount := d.balancer.listEndpoints(), 0
	for _, target := range endpoints {
		if target.discovery.hasFailed.Load() {
			failedCount++
		}
	}
	switch {
	// A discovered address refuses the certificate of another ledger's node.
	case failure != nil && isForeign(failure):
		return source.url
	case failure != nil && 2*failedCount <= len(endpoints) || len(announced.StandbyAddresses) == 0:
		return ""
	}
	return d.scheme + announced.StandbyAddresses[rand.N(len(announced.StandbyAddresses))]
}

// selectStandbyURLs returns up to maxStandbyLookups, in a random order.
func (d *memberDiscovery) selectStandbyURLs() (urls []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	announced, _ := succession.ParseAnnouncement(d.known.Succession) // Without one, no standby is known.
	for _, index := range rand.Perm(len(announced.StandbyAddresses)) {
		urls = append(urls, d.scheme+announced.StandbyAddresses[index])
	}
	return urls[:min(len(urls), maxStandbyLookups)]
}

// startLookup asks for a statement in the background, if one may explain failure.
func (c *Client) startLookup(source *endpoint, failure *Error) {
	lookup := &c.discovery.lookup
	if !lookup.mutex.TryLock() {
		return
	}
	url := ""
	if now := time.Now(); !now.Before(lookup.nextAt) {
		if url = c.discovery.selectLookupSource(source, failure); url != "" {
			lookup.nextAt = now.Add(lookupInterval/2 + rand.N(lookupInterval))
		}
	}
	if url == "" {
		lookup.mutex.Unlock()
		return
	}
	go func() {
		defer lookup.mutex.Unlock()
		c.followStatements(c.lifetime, url)
	}()
}

// checkSuccession asks for a statement while the call waits, and ends the attempts that wait for a ledger which the client has left.
func (h *hedgedCall) checkSuccession(now time.Time) {
	c := h.client
	if c.discovery == nil {
		return
	}
	if ledgerID := c.getLedgerID(); ledgerID != h.awaitedLedgerID {
		if h.awaitedLedgerID != anyLedgerID {
			for _, a := range h.inFlight {
				a.cancel()
			}
		}
		h.awaitedLedgerID = ledgerID
	} else if now.After(h.nextLookupAt) {
		h.nextLookupAt = now.Add(silenceInterval)
		c.startLookup(nil, nil)
	}
}

// mayHaveSuccessor is for a call that would end, because every endpoint is foreign to ledgerID. It first asks source for a statement.
// Another ledger at the old addresses may know none, so it asks the standby too.
func (c *Client) mayHaveSuccessor(ctx context.Context, ledgerID string, source *endpoint, failure *Error) bool {
	if c.discovery == nil || ledgerID == anyLedgerID {
		return false
	}
	url := c.discovery.selectLookupSource(source, failure)
	isBusy := url != "" && c.getLedgerID() == ledgerID && c.followStatements(ctx, url)
	for _, standbyURL := range c.discovery.selectStandbyURLs() {
		if !isBusy && isForeign(failure) && c.getLedgerID() == ledgerID {
			c.followStatements(ctx, standbyURL)
		}
	}
	return isBusy && isForeign(failure) || c.getLedgerID() != ledgerID
}

// followStatements sends no credential, and trusts only the signatures in the answer. It reports whether the node was too busy to give one.
func (c *Client) followStatements(ctx context.Context, url string) (isBusy bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(lookupTimeout, cancel)
	defer timer.Stop()
	recordProgress := func() { timer.Reset(lookupTimeout) }
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone:          func(string, string, error) { recordProgress() },
		GotConn:              func(httptrace.GotConnInfo) { recordProgress() },
		GotFirstResponseByte: recordProgress,
	})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+succession.StatementsPath, nil)
	if err != nil {
		return false
	}
	request.Header.Set(headerLedgerID, anyLedgerID)
	response, err := Options{TLSConfig: c.options.TLSConfig, authority: c.options.authority}.NewHTTPClient(0).Do(request)
	if err != nil {
		return ctx.Err() != nil
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusServiceUnavailable
	}
	var list succession.StatementList
	if json.UnmarshalRead(io.LimitReader(response.Body, succession.MaxListBytes), &list) != nil {
		return ctx.Err() != nil
	}
	for _, signed := range list.Statements {
		c.followStatement(signed, url, response.Header.Get(headerLedgerID))
	}
	return false
}

// followStatement is adoptSuccessor, and reports a succession to the program. signed may be empty.
func (c *Client) followStatement(signed succession.SignedStatement, sourceURL, sourceLedgerID string) (isAdopted bool) {
	if signed == "" {
		return false
	}
	adopted, isAdopted := c.adoptSuccessor(signed, sourceURL, sourceLedgerID)
	if isAdopted {
		slog.Warn("ledgerkv: following the ledger's successor", "ledger_id", adopted.SuccessorID, "last_kept_transaction_id", adopted.LastKeptID)
		if c.options.OnSuccession != nil {
			c.options.OnSuccession(adopted)
		}
	}
	return isAdopted
}

// adoptSuccessor does nothing unless the announced key has signed a successor of the client's ledger. The file is saved before any request goes there.
func (c *Client) adoptSuccessor(signed succession.SignedStatement, sourceURL, sourceLedgerID string) (adopted Succession, isAdopted bool) {
	d := c.discovery
	d.mutex.Lock()
	defer d.mutex.Unlock()
	announced, _ := succession.ParseAnnouncement(d.known.Succession) // Without a key, no statement opens.
	statement, err := signed.Open(announced.PublicKey, c.getLedgerID())
	if err != nil || d.hasLeftLocked(statement.SuccessorID) {
		return adopted, false
	}
	next := savedMembers{
		LedgerID: statement.SuccessorID, PredecessorIDs: append(slices.Clone(d.known.PredecessorIDs), statement.PredecessorID),
		Succession: succession.Announcement{PublicKey: announced.PublicKey}.Format(), Addresses: statement.Addresses,
	}
	// A client that reaches no member directly may not reach the successor's either. They are only candidates,
	// and not even that if its proxy has answered for them.
	if d.members == nil {
		next.Addresses = nil
		if sourceLedgerID == statement.PredecessorID || !slices.ContainsFunc(d.configured, func(target *endpoint) bool { return target.url == sourceURL }) {
			next.CandidateAddresses = statement.Addresses
		}
	}
	// The discovered endpoints require the predecessor's certificates.
	d.known, d.members, d.candidates, d.fallback = next, nil, nil, nil
	d.startSaveLocked()
	<-d.lastSave
	for _, target := range d.configured {
		target.discovery.membersTag.Store(new(unknownMembersTag))
	}
	c.ledgerID.Store(&next.LedgerID)
	d.setMembersLocked(next, true)
	return Succession{PredecessorID: statement.PredecessorID, SuccessorID: statement.SuccessorID, LastKeptID: statement.LastKeptID}, true
}

// ResolveLedgerID returns the ledger with which a new Client starts: the one in MembersFile, if that applies, or else LedgerID.
func (o *Options) ResolveLedgerID() string {
	if o.getDiscoveryScheme() != "" {
		if saved, isUsable := newMembersFile(o).loadMembers(); isUsable && len(saved.PredecessorIDs) > 0 {
			return saved.LedgerID
		}
	}
	return o.LedgerID
}
