package node

import (
	"context"
	"fmt"
	"hash/crc32"
	"net/http"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/backupsource"
	"hubbard.example/ledgerkv/internal/server/ledgerread"
	"hubbard.example/ledgerkv/internal/storage/transfer"
	"hubbard.example/ledgerkv/ledger"
)

// standbySource implements service.StandbySource.
type standbySource struct {
	*backupsource.Service
	reads *ledgerread.Service
}

func (s standbySource) ReadBarrierTime(ctx context.Context) (ledger.Timestamp, error) {
	return s.reads.ReadBarrierTime(ctx)
}

// announcedMembers caches the advertisement that getAdvertisement has derived from members.
type announcedMembers struct {
	members *cluster.Advertisement
	cluster.Advertisement
}

// getAdvertisement adds the succession key and the standby to the members. The tag covers both, so a client receives each change once.
func (n *Node) getAdvertisement() *cluster.Advertisement {
	members, announcement := n.peers.GetAdvertisement(), n.succession.GetView().Announcement
	if announcement == "" {
		return members
	}
	cached := n.announced.Load()
	if cached == nil || cached.members != members || cached.Succession != announcement {
		cached = &announcedMembers{members, *members}
		cached.Succession, cached.Tag = announcement, fmt.Sprintf("%s%08x", members.Tag, crc32.ChecksumIEEE([]byte(announcement)))
		n.announced.Store(cached)
	}
	return &cached.Advertisement
}

// newNodeClient reaches the client ports of the nodes of ledger ledgerID, or of any ledger if that is empty. It returns the scheme of their URLs.
func (n *Node) newNodeClient(ledgerID string) (httpClient *http.Client, scheme string) {
	transport := &http.Transport{MaxIdleConnsPerHost: transfer.MaxConcurrency + 1}
	httpClient = &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	if n.security.Identity == nil {
		return httpClient, "http://"
	}
	transport.TLSClientConfig = n.security.Identity.NewClientPortDialConfig(ledgerID)
	return httpClient, "https://"
}

func (n *Node) pollStandbys(ctx context.Context) {
	httpClient, scheme := n.newNodeClient("")
	var catchUp sync.WaitGroup
	defer catchUp.Wait()
	catchUp.Go(func() { n.awaitCatchUp(ctx) })
	n.succession.PollStandbys(ctx, httpClient, scheme)
}

// awaitCatchUp tells the tracker when the store first holds every write that preceded the start of the process.
func (n *Node) awaitCatchUp(ctx context.Context) {
	const attemptTimeout, retryInterval = 5 * time.Second, 100 * time.Millisecond
	for timing.SleepContext(ctx, retryInterval) {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		_, err := n.replicas.WaitUntilCurrent(attemptContext)
		if cancel(); err == nil {
			n.succession.MarkCaughtUp()
			return
		}
	}
}

func (n *Node) newAcceptor(successorID string) standby.Acceptor {
	return standby.Acceptor{NodeDirectory: standby.Directory(n.config.Directory), DataDirectory: standby.Directory(n.options.DataDirectory), SuccessorID: successorID}
}

// mayForward reports whether this node passes requests to its leader. Only a change of the fence passes a fence.
func (n *Node) mayForward(requests []transaction.Request) bool {
	view := n.succession.GetView()
	return n.config.Standby == nil && (view.CheckServing() == nil || view.Successor == nil && succession.IsFenceChange(requests[0].Writes))
}

// describeSuccession is empty unless the node refuses clients because of a successor.
func (n *Node) describeSuccession() string {
	view := n.succession.GetView()
	switch err := view.CheckServing(); {
	case err == nil:
		return ""
	case view.Successor != nil:
		return fmt.Sprintf("%v; `ledgerkv audit export --from %d` lists what only this ledger has", err, view.Successor.LastKeptID.Version+1)
	default:
		return err.Error()
	}
}
