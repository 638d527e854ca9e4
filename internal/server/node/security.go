package node

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/network/transport"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/httpapi"
	"hubbard.example/ledgerkv/internal/storage/datadir"
	"hubbard.example/ledgerkv/ledger"
)

const (
	principalsPath          = "/principals"
	principalsFetchInterval = time.Second
	principalsFetchTimeout  = 5 * time.Second
	loggedPrincipalsDelay   = 250 * time.Millisecond
	maxPrincipalsBytes      = 256 << 20
)

// security is zero in an insecure cluster.
type security struct {
	identity *pki.Identity
	// principals outlives each replica, so the status endpoint can always authenticate.
	principals *access.Table
	saved      *savedPrincipals
	logger     *slog.Logger
}

func loadSecurity(nodeConfig *config.Config, dataDirectory string, logger *slog.Logger) (security, error) {
	if nodeConfig.Insecure {
		return security{}, nodeConfig.CheckSigningKeyMode()
	}
	identity, firstAdmin, err := nodeConfig.LoadSecurity(logger)
	if err != nil {
		return security{}, err
	}
	principals := access.NewTable(firstAdmin)
	saved := loadSavedPrincipals(filepath.Join(dataDirectory, datadir.PrincipalsFileName), nodeConfig.Genesis.LedgerID, firstAdmin, principals, logger)
	return security{identity: identity, principals: principals, saved: saved, logger: logger}, nil
}

func (s security) secureClientListener(listener net.Listener) net.Listener {
	if s.identity == nil {
		return listener
	}
	return httpapi.NewTLSListener(listener, s.identity)
}

// maintainFiles follows the TLS files and saves the principals until stop is called, which waits for the last save.
func (s security) maintainFiles(isReady func() bool) (stop func()) {
	if s.identity == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	go s.identity.WatchFiles(ctx)
	var saver sync.WaitGroup
	saver.Go(func() { s.saved.maintainFile(ctx, isReady) })
	return func() {
		cancel()
		saver.Wait()
	}
}

// savePrincipals writes a change that maintainFiles has not yet saved.
func (s security) savePrincipals() error {
	if s.identity == nil {
		return nil
	}
	_, err := s.saved.saveIfChanged()
	return err
}

// listUnusedAuthorities is that of pki.Identity, for the members other than ownID.
func (s security) listUnusedAuthorities(members []cluster.MemberStatus, ownID ledger.NodeID) []string {
	if s.identity == nil {
		return nil
	}
	var peerIDs []ledger.NodeID
	for _, member := range members {
		if member.ID != ownID {
			peerIDs = append(peerIDs, member.ID)
		}
	}
	return s.identity.ListUnusedAuthorities(peerIDs)
}

// describeExpiredCertificate is empty while a client that verifies certificates can connect.
func (s security) describeExpiredCertificate() string {
	if s.identity == nil || !time.Now().After(s.identity.GetExpiry()) {
		return ""
	}
	return fmt.Sprintf("its TLS certificate, or the CA of that, expired at %s; run ledgerkv renew-certificate", s.identity.GetExpiry().Format(time.RFC3339))
}

func (s security) applySystemItems(items []transaction.Item, version ledger.Version) {
	if s.identity == nil {
		return
	}
	if err := s.principals.ApplyItems(items, version); err != nil {
		s.logger.Error("treating an invalid principal record as revoked", "error", err)
	}
	if len(items) > 0 {
		s.saved.signalChange()
	}
}

// applyLoggedPrincipals adds the unapplied changes through commitIndex to the table, and returns the later ones.
func (s security) applyLoggedPrincipals(ctx context.Context, current *instance, commitIndex cluster.LogIndex) (uncertain []transaction.Item, err error) {
	var committed []transaction.Item
	err = current.useReplica(func() (err error) {
		committed, uncertain, err = current.replica.ReadLoggedPrincipalChanges(ctx, commitIndex)
		return err
	})
	if err == nil {
		s.applySystemItems(committed, 0)
	}
	return uncertain, err
}

// loadPrincipalsOfWaitingNode lets a node that does not rejoin at once accept the principals that were added after
// its last flush point, and refuse those that were revoked.
func (s security) loadPrincipalsOfWaitingNode(ctx context.Context, current *instance) {
	if s.identity == nil || !timing.SleepContext(ctx, loggedPrincipalsDelay) {
		return
	}
	node, err := current.describeRejoin(ctx, 0)
	if err == nil && node.State != cluster.RejoinJoined && node.Committed.Index != 0 {
		_, err = s.applyLoggedPrincipals(ctx, current, node.Committed.Index)
	}
	if err != nil && ctx.Err() == nil {
		s.logger.Warn("cannot read the principals in the log", "error", err)
	}
}

// addPrincipalsRoute lets peers call fetchPrincipals.
func (s security) addPrincipalsRoute(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if s.identity == nil || request.URL.Path != principalsPath {
			routes.ServeHTTP(writer, request)
			return
		}
		s.servePrincipals(writer, request)
	})
}

func (s security) servePrincipals(writer http.ResponseWriter, request *http.Request) {
	// The entity tag of the caller's table avoids the transfer if this one is no newer.
	var known ledger.Version
	_, _ = fmt.Sscan(request.Header.Get("If-None-Match"), &known)
	if s.principals.GetRevision() <= known {
		writer.WriteHeader(http.StatusNotModified)
		return
	}
	_ = json.NewEncoder(writer).Encode(s.principals.GetItems()) // The peer detects a truncated body.
}

// followPeerPrincipals copies the peers' principals while this node is recovering.
// A node with an empty or old disk could otherwise show its progress to nobody
// but the first admin, and would show it to revoked principals.
func (s security) followPeerPrincipals(ctx context.Context, peers *transport.Transport, getStatus func() cluster.Status) {
	for delay := principalsFetchInterval / 10; s.identity != nil && timing.SleepUntilTick(ctx, delay); delay = principalsFetchInterval {
		status := getStatus()
		if status.Role != cluster.RoleRecovering {
			continue
		}
		for _, member := range status.Members {
			if member.Connected && member.ID != status.NodeID {
				if err := s.fetchPrincipals(ctx, peers, member.ID, principalsPath); err != nil {
					s.logger.Debug("fetch principals failed", "peer_id", member.ID, "error", err)
				}
			}
		}
	}
}

func (s security) fetchPrincipals(ctx context.Context, peers *transport.Transport, peerID ledger.NodeID, path string) error {
	ctx, cancel := context.WithTimeout(ctx, principalsFetchTimeout)
	defer cancel()
	response, err := peers.Get(ctx, peerID, path, http.Header{"If-None-Match": {fmt.Sprint(s.principals.GetRevision())}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotModified {
		return nil
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("get %q: status %d, expected 200 or 304", path, response.StatusCode)
	}
	var items []transaction.Item
	if err := json.NewDecoder(io.LimitReader(response.Body, maxPrincipalsBytes)).Decode(&items); err != nil {
		return err
	}
	s.applySystemItems(items, 0)
	return nil
}

// countUserKeys excludes the system keys from the store's keyCount.
func (n *Node) countUserKeys(keyCount uint64) uint64 {
	if n.getExpiry().ManifestVersion != 0 {
		keyCount -= min(keyCount, 1)
	}
	if current := n.instance.Load(); current != nil && current.replica.GetStore().GetRules() != nil {
		keyCount -= min(keyCount, 1)
	}
	if !n.getDeclarations().id.IsZero() {
		keyCount -= min(keyCount, 1)
	}
	keyCount -= min(keyCount, n.succession.GetView().KeyCount)
	if n.config.Insecure {
		return keyCount
	}
	return keyCount - min(keyCount, uint64(n.security.principals.GetKeyCount()))
}

func (s security) listCollectors() []prometheus.Collector {
	if s.identity == nil {
		return nil
	}
	newGauge := func(name, help string, getValue func(pki.State) float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Namespace: "ledgerkv", Subsystem: "tls", Name: name, Help: help},
			func() float64 { return getValue(s.identity.GetState()) })
	}
	return []prometheus.Collector{
		newGauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", func(s pki.State) float64 { return float64(s.NodeExpiresAt.Unix()) }),
		newGauge("ca_expiry_timestamp_seconds", "When the first CA certificate in the node's chain expires.", func(s pki.State) float64 { return float64(s.AuthorityExpiresAt.Unix()) }),
		newGauge("reload_failing", "1 while the TLS files are invalid and the previous certificate stays in use.", func(s pki.State) float64 { return convertBool(s.IsStale) }),
	}
}
