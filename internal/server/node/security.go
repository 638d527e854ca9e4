package node

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/httpapi"
	"hubbard.example/ledgerkv/internal/storage/store"
	"hubbard.example/ledgerkv/ledger"
)

const (
	principalsPath          = "/principals"
	principalsFetchInterval = time.Second
	principalsFetchTimeout  = 5 * time.Second
	maxPrincipalsBytes      = 256 << 20
)

// security is zero in an insecure cluster.
type security struct {
	identity *pki.Identity
	// principals outlives each replica, so the status endpoint can always authenticate.
	principals *access.Table
}

func (n *Node) loadSecurity() error {
	if n.config.Insecure {
		return nil
	}
	identity, firstAdmin, err := n.config.LoadSecurity(n.logger)
	if err != nil {
		return err
	}
	n.security = security{identity: identity, principals: access.NewTable(firstAdmin)}
	return nil
}

func (n *Node) secureClientListener(listener net.Listener) net.Listener {
	if n.config.Insecure {
		return listener
	}
	return httpapi.NewTLSListener(listener, n.security.identity)
}

func (n *Node) getSystemObserver() store.SystemObserver {
	if n.config.Insecure {
		return nil
	}
	return n.applySystemItems
}

func (n *Node) applySystemItems(items []transaction.Item, version ledger.Version) {
	if err := n.security.principals.ApplyItems(items, version); err != nil {
		n.logger.Error("treating an invalid principal record as revoked", "error", err)
	}
}

// addPrincipalsRoute lets peers call fetchPrincipals.
func (n *Node) addPrincipalsRoute(routes http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if n.config.Insecure || request.URL.Path != principalsPath {
			routes.ServeHTTP(writer, request)
			return
		}
		// The entity tag of the caller's table avoids the transfer if this one is no newer.
		var known ledger.Version
		_, _ = fmt.Sscan(request.Header.Get("If-None-Match"), &known)
		if n.security.principals.GetRevision() <= known {
			writer.WriteHeader(http.StatusNotModified)
			return
		}
		_ = json.NewEncoder(writer).Encode(n.security.principals.GetItems()) // The peer detects a truncated body.
	})
}

// followPeerPrincipals copies the peers' principals while this node is recovering.
// A node with an empty or old disk could otherwise show its progress to nobody
// but the first admin, and would show it to revoked principals.
func (n *Node) followPeerPrincipals(ctx context.Context) {
	for delay := principalsFetchInterval / 10; !n.config.Insecure && timing.SleepContext(ctx, delay); delay = principalsFetchInterval {
		if n.getReplicaStatus().Role != cluster.RoleRecovering {
			continue
		}
		for _, member := range n.GetStatus().Members {
			if member.Connected && member.ID != n.config.NodeID {
				if err := n.fetchPrincipals(ctx, member.ID); err != nil {
					n.logger.Debug("fetch principals failed", "peer_id", member.ID, "error", err)
				}
			}
		}
	}
}

func (n *Node) fetchPrincipals(ctx context.Context, peerID ledger.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, principalsFetchTimeout)
	defer cancel()
	response, err := n.transport.Get(ctx, peerID, principalsPath, http.Header{"If-None-Match": {fmt.Sprint(n.security.principals.GetRevision())}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil
	}
	var items []transaction.Item
	if err := json.NewDecoder(io.LimitReader(response.Body, maxPrincipalsBytes)).Decode(&items); err != nil {
		return err
	}
	n.applySystemItems(items, 0)
	return nil
}

// countUserKeys excludes the system keys from the store's keyCount.
func (n *Node) countUserKeys(keyCount uint64) uint64 {
	if n.getExpiry().ManifestVersion != 0 {
		keyCount -= min(keyCount, 1)
	}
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
