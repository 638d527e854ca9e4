package client

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// unknownMembersTag differs from the tag of every node.
const unknownMembersTag = "0"

// endpointDiscovery is the state of discovery for one endpoint.
type endpointDiscovery struct {
	// membersTag is per endpoint, so that nodes with different lists each send theirs once.
	membersTag atomic.Pointer[string]
	// hasFailed is set from a failure until the next successful response.
	hasFailed atomic.Bool
	// requiredLedgerID must be in the certificate of an endpoint that is not in Options.Endpoints.
	requiredLedgerID string
	owner            *memberDiscovery
}

func (d *memberDiscovery) newEndpointDiscovery(requiredLedgerID string) *endpointDiscovery {
	created := &endpointDiscovery{requiredLedgerID: requiredLedgerID, owner: d}
	created.membersTag.Store(new(unknownMembersTag))
	return created
}

// memberDiscovery keeps the balancer's endpoints equal to the members. docs/reference/writing-a-client.md has the rules.
type memberDiscovery struct {
	balancer *balancer
	pool     *connectionPool
	// scheme is that of every endpoint, with its "://".
	scheme     string
	configured []*endpoint
	file       membersFile
	// hasRecentCall is cleared by each tick of the refresh timer.
	hasRecentCall atomic.Bool
	// revision is that of known.
	revision atomic.Uint64
	lookup   successorLookup

	mutex sync.Mutex
	// known has no addresses until a node has listed the address at which this client reached it.
	known   savedMembers
	members []*endpoint
	// candidates are the endpoints of known.CandidateAddresses.
	candidates []*endpoint
	// fallback is a configured endpoint that is in use although it is no member. There is
	// at most one, so that addresses which drop packets cannot occupy every attempt of a call.
	fallback      *endpoint
	fallbackCount int
	// lastSave is closed when the newest write of the file has ended.
	lastSave chan struct{}
}

// getDiscoveryScheme returns "" if the options rule out discovery. Without TLS, nothing authenticates an address for the token.
func (o *Options) getDiscoveryScheme() (scheme string) {
	for _, text := range o.Endpoints {
		parsed, err := parseEndpoint(text)
		if err != nil || o.DisableDiscovery || !parsed.useTLS && o.Token != "" || !strings.HasPrefix(parsed.url, scheme) {
			return ""
		}
		scheme = strings.TrimSuffix(parsed.url, parsed.host)
	}
	return scheme
}

// startDiscovery leaves c.discovery nil if the options rule out discovery.
func (c *Client) startDiscovery() {
	scheme := c.options.getDiscoveryScheme()
	if scheme == "" {
		return
	}
	d := &memberDiscovery{balancer: c.balancer, pool: &c.pool, scheme: scheme, configured: slices.Clone(c.balancer.endpoints), file: newMembersFile(&c.options)}
	for _, target := range d.configured {
		target.discovery = d.newEndpointDiscovery("")
	}
	if saved, isUsable := d.file.loadMembers(); isUsable {
		c.ledgerID.Store(&saved.LedgerID)
		d.known = saved
		d.setMembersLocked(saved, true)
	}
	c.discovery = d
	scheduleRefresh(weak.Make(c), c.options.DiscoveryInterval)
}

// scheduleRefresh makes an idle client send a request within every interval.
// The pointer is weak so that a client that was never closed is still collected.
func scheduleRefresh(pointer weak.Pointer[Client], interval time.Duration) {
	time.AfterFunc(interval/2-rand.N(interval/8+1), func() {
		c := pointer.Value()
		if c == nil || c.lifetime.Err() != nil {
			return
		}
		if !c.discovery.hasRecentCall.Swap(false) {
			_, _ = c.fetchOwnPrincipal(c.lifetime) // Only the header of the response matters.
		}
		scheduleRefresh(pointer, interval)
	})
}

// GetEndpoints returns the URLs in use, sorted: the discovered members, or else Options.Endpoints.
func (c *Client) GetEndpoints() (urls []string) {
	for _, target := range c.balancer.listEndpoints() {
		urls = append(urls, target.url)
	}
	slices.Sort(urls)
	return urls
}

// recordResponse takes the members from a response of the client's ledger.
func (c *Client) recordResponse(source *endpoint, ledgerID string, statusCode int, membersHeader, successionHeader string) {
	if source.discovery == nil {
		return
	}
	if statusCode/100 == 2 && source.discovery.hasFailed.Load() {
		source.discovery.hasFailed.Store(false)
	}
	if membersHeader == "" || ledgerID == "" {
		return
	}
	if successionHeader != "" {
		c.discovery.recordAnnouncement(ledgerID, successionHeader)
	}
	if advertisement, isValid := cluster.ParseAdvertisement(membersHeader); isValid {
		c.discovery.applyAdvertisement(source, ledgerID, advertisement)
	}
}

func (d *memberDiscovery) applyAdvertisement(source *endpoint, ledgerID string, advertisement cluster.Advertisement) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.hasLeftLocked(ledgerID) {
		return
	}
	source.discovery.membersTag.Store(&advertisement.Tag)
	addresses, isFirst := advertisement.Addresses, d.members == nil
	// A source that is not in its own list is a proxy or a translated address, so the list may be unreachable.
	if isFirst && !slices.ContainsFunc(addresses, source.hasAddress) || advertisement.Revision < d.known.Revision {
		if len(d.candidates) > 0 && slices.Contains(d.configured, source) {
			d.known.CandidateAddresses = nil
			d.setMembersLocked(d.known, false)
			d.startSaveLocked()
		}
		return
	}
	if advertisement.Revision == d.known.Revision && !d.isUnanimousLocked(advertisement) {
		// The nodes disagree while their config.toml files are being changed.
		addresses = slices.Concat(addresses, d.known.Addresses)
	}
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	if len(addresses) > cluster.MaxAdvertisedAddresses {
		return
	}
	previousEndpoints, previousRemovedIDs := d.members, d.known.RemovedIDs
	if isFirst {
		previousEndpoints = d.configured
	}
	// The first list moves no client from the endpoint that it was given.
	known := d.known
	known.CandidateAddresses = nil
	known.LedgerID, known.Revision, known.Addresses, known.RemovedIDs = ledgerID, advertisement.Revision, addresses, advertisement.RemovedIDs
	d.setMembersLocked(known, !isFirst)
	// With an announcement, the file must show that the endpoints are members, and no proxy.
	if isFirst && known.Succession != "" || len(d.members) != len(previousEndpoints) || !containsAll(previousEndpoints, d.members) || !slices.Equal(previousRemovedIDs, d.known.RemovedIDs) {
		d.startSaveLocked()
	}
}

// isUnanimousLocked reports whether advertisement is the latest list from every address in it.
func (d *memberDiscovery) isUnanimousLocked(advertisement cluster.Advertisement) bool {
	for _, address := range advertisement.Addresses {
		index := slices.IndexFunc(d.members, func(member *endpoint) bool { return member.hasAddress(address) })
		if index < 0 || *d.members[index].discovery.membersTag.Load() != advertisement.Tag {
			return false
		}
	}
	return true
}

// isSingleNode reports whether e is one of several discovered members. Any other address may be that of a load balancer.
func (e *endpoint) isSingleNode() bool {
	if e.discovery == nil {
		return false
	}
	d := e.discovery.owner
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.members) > 1 && slices.Contains(d.members, e)
}

func containsAll(superset, subset []*endpoint) bool {
	return !slices.ContainsFunc(subset, func(target *endpoint) bool { return !slices.Contains(superset, target) })
}

// findEndpointsLocked creates the endpoints that the client lacks, and omits a malformed address.
func (d *memberDiscovery) findEndpointsLocked(addresses []string, ledgerID string) (endpoints []*endpoint) {
	existing := slices.Concat(d.configured, d.members, d.candidates)
	for _, address := range addresses {
		if index := slices.IndexFunc(existing, func(target *endpoint) bool { return target.hasAddress(address) }); index >= 0 {
			endpoints = append(endpoints, existing[index])
		} else if added, err := parseEndpoint(d.scheme + address); err == nil {
			added.authorization, added.discovery = d.configured[0].authorization, d.newEndpointDiscovery(ledgerID)
			endpoints = append(endpoints, added)
		}
	}
	return endpoints
}

func (d *memberDiscovery) setMembersLocked(known savedMembers, shufflesAdded bool) {
	if members := d.findEndpointsLocked(known.Addresses, known.LedgerID); len(members) > 0 {
		d.known, d.members, d.candidates = known, members, nil
		d.revision.Store(known.Revision)
		d.updateBalancerLocked(shufflesAdded)
	} else if d.members == nil {
		d.candidates = d.findEndpointsLocked(known.CandidateAddresses, known.LedgerID)
		d.updateBalancerLocked(false)
	}
}

func (d *memberDiscovery) updateBalancerLocked(shufflesAdded bool) {
	endpoints := d.members
	if endpoints == nil {
		endpoints = slices.Concat(d.configured, d.candidates)
	} else if d.fallback != nil {
		endpoints = append(slices.Clip(endpoints), d.fallback)
	}
	for _, removed := range d.balancer.replaceEndpoints(endpoints, shufflesAdded) {
		d.pool.closeConnections(removed)
	}
}

// recordFailure tries the other configured endpoints in turn while every member fails.
// The name of one may lead to the current members.
func (d *memberDiscovery) recordFailure(source *endpoint) {
	source.discovery.hasFailed.Store(true)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.members == nil || d.fallback != nil && d.fallback != source {
		return
	}
	unlisted := slices.DeleteFunc(slices.Clone(d.configured), func(target *endpoint) bool { return slices.Contains(d.members, target) })
	d.fallback = nil
	if len(unlisted) > 0 && !slices.ContainsFunc(d.members, func(member *endpoint) bool { return !member.discovery.hasFailed.Load() }) {
		d.fallback = unlisted[d.fallbackCount%len(unlisted)]
		d.fallbackCount++
	}
	d.updateBalancerLocked(false)
}

// startSaveLocked writes the file in the background, after any earlier write.
func (d *memberDiscovery) startSaveLocked() {
	known, previousSave, done := d.known, d.lastSave, make(chan struct{})
	d.lastSave = done
	go func() {
		defer close(done)
		if previousSave != nil {
			<-previousSave
		}
		if err := d.file.saveMembers(known); err != nil {
			slog.Warn("ledgerkv: cannot save the discovered members, so a restart will use the earlier endpoints", "error", err)
		}
	}()
}

func (d *memberDiscovery) waitForSave() {
	d.mutex.Lock()
	lastSave := d.lastSave
	d.mutex.Unlock()
	if lastSave != nil {
		<-lastSave
	}
}

func (e *endpointDiscovery) checkCertificateURIs(uris []*url.URL) error {
	e.owner.mutex.Lock()
	known := e.owner.known
	e.owner.mutex.Unlock()
	isAccepted := e.requiredLedgerID == ""
	for _, uri := range uris {
		if uri.Scheme != "ledgerkv" {
			continue
		}
		isAccepted = isAccepted || uri.Host == e.requiredLedgerID
		if uri.Host == known.LedgerID && slices.ContainsFunc(known.RemovedIDs, func(id ledger.NodeID) bool { return uri.Path == fmt.Sprint("/node/", id) }) {
			return fmt.Errorf("the certificate names %s, which was removed from the cluster", uri)
		}
	}
	if !isAccepted {
		return fmt.Errorf("the certificate names no node of ledger %s", e.requiredLedgerID)
	}
	return nil
}

// requireMemberCertificate makes a handshake fail, before any credential is sent, if the server is a removed node or lacks requiredLedgerID.
func (e *endpointDiscovery) requireMemberCertificate(config *tls.Config) {
	verifyConnection := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := e.checkCertificateURIs(state.PeerCertificates[0].URIs); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
		}
		if verifyConnection != nil {
			return verifyConnection(state)
		}
		return nil
	}
}
