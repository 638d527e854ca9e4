// Package security holds a node's TLS identity and its table of principals, which both outlive a replica.
package security

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/base/metric"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/network/transport"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/internal/server/instance"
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

// Authority authenticates clients and peers. It is zero in an insecure cluster.
type Authority struct {
	Identity *pki.Identity
	// Principals outlives each replica, so the status endpoint can always authenticate.
	Principals *access.Table
	saved      *savedPrincipals
	logger     *slog.Logger
}

// Load reads the TLS files and the saved principals.
func Load(nodeConfig *config.Config, dataDirectory string, logger *slog.Logger) (Authority, error) {
	if err := nodeConfig.CheckArchiveCredentialsMode(logger); err != nil {
		return Authority{}, err
	}
	if nodeConfig.Insecure {
		return Authority{}, nodeConfig.CheckSigningKeyMode()
	}
	identity, firstAdmin, err := nodeConfig.LoadSecurity(logger)
	if err != nil {
		return Authority{}, err
	}
	principals := access.NewTable(firstAdmin)
	saved := loadSavedPrincipals(filepath.Join(dataDirectory, datadir.PrincipalsFileName), nodeConfig.Genesis.LedgerID, firstAdmin, principals, logger)
	return Authority{Identity: identity, Principals: principals, saved: saved, logger: logger}, nil
}

// GetLocalPrincipals implements service.Options.GetLocalPrincipals.
func (s Authority) GetLocalPrincipals() *access.Table {
	return s.saved.getNewestTable()
}

// RequestPrincipalsSave implements service.Options.RequestPrincipalsSave.
func (s Authority) RequestPrincipalsSave(revision ledger.Version) <-chan struct{} {
	return s.saved.requestSave(revision)
}

// MaintainFiles follows the TLS files and saves the principals until stop is called, which waits for the last save.
func (s Authority) MaintainFiles(isReady func() bool) (stop func()) {
	if s.Identity == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	go s.Identity.WatchFiles(ctx)
	var saver sync.WaitGroup
	saver.Go(func() { s.saved.maintainFile(ctx, isReady) })
	return func() {
		cancel()
		saver.Wait()
	}
}

// SavePrincipals writes a change that MaintainFiles has not yet saved.
func (s Authority) SavePrincipals() error {
	if s.Identity == nil {
		return nil
	}
	_, err := s.saved.saveIfChanged()
	return err
}

// ListUnusedAuthorities is that of pki.Identity, for the members other than ownID.
func (s Authority) ListUnusedAuthorities(members []cluster.MemberStatus, ownID ledger.NodeID) []string {
	if s.Identity == nil {
		return nil
	}
	var peerIDs []ledger.NodeID
	for _, member := range members {
		if member.ID != ownID {
			peerIDs = append(peerIDs, member.ID)
		}
	}
	return s.Identity.ListUnusedAuthorities(peerIDs)
}

// DescribeExpiredCertificate is empty while a client that verifies certificates can connect.
func (s Authority) DescribeExpiredCertificate() string {
	if s.Identity == nil || !time.Now().After(s.Identity.GetExpiry()) {
		return ""
	}
	return fmt.Sprintf("its TLS certificate, or the CA of that, expired at %s; run ledgerkv renew-certificate", s.Identity.GetExpiry().Format(time.RFC3339))
}

// ApplySystemItems is part of the store.SystemObserver.
func (s Authority) ApplySystemItems(items []transaction.Item, version ledger.Version) {
	if s.Identity == nil {
		return
	}
	if err := s.Principals.ApplyItems(items, version); err != nil {
		s.logger.Error("treating an invalid principal record as revoked", "error", err)
	}
	if len(items) > 0 {
		s.saved.changed.Send()
	}
}

// ApplyLoggedPrincipals adds the unapplied changes through commitIndex to the table, and returns the later ones.
func (s Authority) ApplyLoggedPrincipals(ctx context.Context, current *instance.Instance, commitIndex cluster.LogIndex) (uncertain []transaction.Item, err error) {
	var committed []transaction.Item
	err = current.UseReplica(func() (err error) {
		committed, uncertain, err = current.Replica.ReadLoggedPrincipalChanges(ctx, commitIndex)
		return err
	})
	if err == nil {
		s.ApplySystemItems(committed, 0)
	}
	return uncertain, err
}

// LoadPrincipalsOfWaitingNode lets a node that does not rejoin at once accept the principals that were added after
// its last flush point, and refuse those that were revoked.
func (s Authority) LoadPrincipalsOfWaitingNode(ctx context.Context, current *instance.Instance) {
	if s.Identity == nil || !timing.SleepContext(ctx, loggedPrincipalsDelay) {
		return
	}
	node, err := current.DescribeRejoin(ctx, 0)
	if err == nil && node.State != cluster.RejoinJoined && node.Committed.Index != 0 {
		_, err = s.ApplyLoggedPrincipals(ctx, current, node.Committed.Index)
	}
	if err != nil && ctx.Err() == nil {
		s.logger.Warn("cannot read the principals in the log", "error", err)
	}
}

// AddPrincipalsRoute lets peers call FetchPrincipals.
func (s Authority) AddPrincipalsRoute(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if s.Identity == nil || request.URL.Path != principalsPath {
			routes.ServeHTTP(writer, request)
			return
		}
		s.ServePrincipals(writer, request)
	})
}

// ServePrincipals answers a peer's FetchPrincipals.
func (s Authority) ServePrincipals(writer http.ResponseWriter, request *http.Request) {
	// The entity tag of the caller's table avoids the transfer if this one is no newer.
	var known ledger.Version
	_, _ = fmt.Sscan(request.Header.Get("If-None-Match"), &known)
	if s.Principals.GetRevision() <= known {
		writer.WriteHeader(http.StatusNotModified)
		return
	}
	_ = json.NewEncoder(writer).Encode(s.Principals.GetItems()) // The peer detects a truncated body.
}

// FollowPeerPrincipals copies the peers' principals while this node is recovering.
// A node with an empty or old disk could otherwise show its progress to nobody
// but the first admin, and would show it to revoked principals.
func (s Authority) FollowPeerPrincipals(ctx context.Context, peers *transport.Transport, getStatus func() cluster.Status) {
	for delay := principalsFetchInterval / 10; s.Identity != nil && timing.SleepUntilTick(ctx, delay); delay = principalsFetchInterval {
		status := getStatus()
		if status.Role != cluster.RoleRecovering {
			continue
		}
		for _, member := range status.Members {
			if member.Connected && member.ID != status.NodeID {
				if err := s.FetchPrincipals(ctx, peers, member.ID, principalsPath); err != nil {
					s.logger.Debug("fetch principals failed", "peer_id", member.ID, "error", err)
				}
			}
		}
	}
}

// FetchPrincipals adds the newer principals of peerID, from its route path, to the table.
func (s Authority) FetchPrincipals(ctx context.Context, peers *transport.Transport, peerID ledger.NodeID, path string) error {
	ctx, cancel := context.WithTimeout(ctx, principalsFetchTimeout)
	defer cancel()
	response, err := peers.Get(ctx, peerID, path, http.Header{"If-None-Match": {fmt.Sprint(s.Principals.GetRevision())}})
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
	s.ApplySystemItems(items, 0)
	return nil
}

// ListCollectors returns the gauges of the certificates.
func (s Authority) ListCollectors() []prometheus.Collector {
	if s.Identity == nil {
		return nil
	}
	newGauge := func(name, help string, getValue func(pki.State) float64) prometheus.Collector {
		return metric.NewGauge("tls_"+name, help, func() float64 { return getValue(s.Identity.GetState()) })
	}
	return []prometheus.Collector{
		newGauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.", func(s pki.State) float64 { return float64(s.NodeExpiresAt.Unix()) }),
		newGauge("ca_expiry_timestamp_seconds", "When the first CA certificate in the node's chain expires.", func(s pki.State) float64 { return float64(s.AuthorityExpiresAt.Unix()) }),
		newGauge("reload_failing", "1 while the TLS files are invalid and the previous certificate stays in use.", func(s pki.State) float64 { return metric.ConvertBool(s.IsStale) }),
	}
}

// SelectAdminItems returns the records of those principals that are admins of every key in the committed table.
func (s Authority) SelectAdminItems(items []transaction.Item) (selected []transaction.Item) {
	for _, item := range items {
		name, isPrincipal := strings.CutPrefix(string(item.Key), transaction.PrincipalKeyPrefix)
		if principal := s.Principals.GetPrincipal(name); isPrincipal && principal != nil && principal.Allows(access.Admin, nil) {
			selected = append(selected, item)
		}
	}
	return selected
}
