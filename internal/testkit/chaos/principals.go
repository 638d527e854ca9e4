package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/audit"
	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
	"hubbard.example/ledgerkv/internal/replication/membership"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	// guestPrefix starts the name of each short-lived principal, and its only key.
	guestPrefix       = "guest-"
	guestLifetime     = 100 * time.Millisecond
	guestCallTimeout  = 300 * time.Millisecond
	guestCallInterval = 2 * time.Millisecond
)

// guestCycle issues and revokes one principal after another, while each node serves its requests.
type guestCycle struct {
	cluster *localcluster.Cluster

	mutex                      sync.Mutex
	failure                    error
	revokedCount, refusedCount int
}

// guestState is where a principal's revocation stands, as its admin knows it.
type guestState = int32

const (
	guestActive guestState = iota
	guestRevoking
	guestRevoked
)

func (g *guestCycle) recordFailure(format string, arguments ...any) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.failure == nil {
		g.failure = fmt.Errorf(format, arguments...)
	}
}

// runGuests returns when ctx ends.
func (g *guestCycle) runGuests(ctx context.Context) {
	admin, err := client.New(g.cluster.GetClientOptions())
	if err != nil {
		g.recordFailure("create the admin's client: %w", err)
		return
	}
	defer admin.Close()
	var guests sync.WaitGroup
	defer guests.Wait()
	for number := 1; ctx.Err() == nil; number++ {
		name := fmt.Sprint(guestPrefix, number)
		token, credential := client.GenerateToken()
		principal := client.Principal{Name: name, Credentials: []client.Credential{credential}, Grants: []client.Grant{
			{Prefix: name, Rights: []client.Right{client.RightRead, client.RightWrite}},
		}}
		if !g.repeatChange(ctx, func() (client.TransactionID, error) { return admin.PutPrincipal(ctx, principal) }) {
			return
		}
		state := new(atomic.Int32)
		for _, node := range g.cluster.Nodes {
			guests.Go(func() { g.sendGuestRequests(ctx, node, name, token, state) })
		}
		timing.SleepContext(ctx, guestLifetime)
		state.Store(guestRevoking)
		if !g.repeatChange(ctx, func() (client.TransactionID, error) { return admin.RevokePrincipal(ctx, name) }) {
			return
		}
		state.Store(guestRevoked)
		g.revokedCount++
	}
}

// repeatChange reports whether change committed. Only a timeout may keep it from doing so.
func (g *guestCycle) repeatChange(ctx context.Context, change func() (client.TransactionID, error)) bool {
	for ctx.Err() == nil {
		_, err := change()
		if err == nil {
			return true
		}
		if !errors.Is(err, client.ErrTimeout) && !errors.Is(err, client.ErrCanceled) {
			g.recordFailure("change a principal: %w", err)
			return false
		}
	}
	return false
}

// sendGuestRequests alternates writes and linearizable reads, until one of each has followed the revocation.
func (g *guestCycle) sendGuestRequests(ctx context.Context, node *localcluster.Node, name, token string, state *atomic.Int32) {
	options := node.GetClientOptions()
	options.Token, options.ClientID, options.Timeout = token, name, guestCallTimeout
	guest, err := client.New(options)
	if err != nil {
		g.recordFailure("create the client of %s: %w", name, err)
		return
	}
	defer guest.Close()
	for callCount, lateCount := 0, 0; lateCount < 2 && timing.SleepContext(ctx, guestCallInterval); callCount++ {
		isLate, operation := state.Load() == guestRevoked, "write"
		if callCount%2 == 0 {
			_, err = guest.Commit(ctx, client.Transaction{Writes: []client.Write{{Key: name, Value: []byte(name)}}})
		} else {
			operation = "read"
			_, err = guest.GetMany(ctx, []string{name})
		}
		isRefused := errors.Is(err, client.ErrUnauthenticated) || errors.Is(err, client.ErrPermissionDenied)
		switch {
		case isLate && err == nil:
			g.recordFailure("node %d served a %s that %s began after its revocation", node.ID, operation, name)
		case isRefused && state.Load() == guestActive:
			g.recordFailure("node %d refused a %s of %s before its revocation: %w", node.ID, operation, name, err)
		case isRefused:
			g.mutex.Lock()
			g.refusedCount++
			g.mutex.Unlock()
		}
		if isLate {
			lateCount++
		}
	}
}

// checkAuthors checks that the ledger alone shows the authority for each of its
// transactions: the author's record precedes it, and allows every write.
func checkAuthors(source audit.Source) error {
	records := map[string]access.Record{}
	return source.ReadUnverifiedRecords(context.Background(), audit.Range{}, func(record *ledger.Record) error {
		author, isKnown := records[string(record.Principal)]
		isFirst := len(records) == 0
		for _, write := range record.Writes {
			if name, isPrincipal := bytes.CutPrefix(write.Key, []byte(transaction.PrincipalKeyPrefix)); isPrincipal {
				changed, err := access.DecodeRecord(write.Value)
				if err != nil {
					return fmt.Errorf("record %s: %w", record.ID, err)
				}
				records[string(name)] = changed
			}
			if (string(write.Key) == ledger.CutsKey || string(write.Key) == ledger.TimeEvidenceKey || write.Delete && !transaction.IsSystemKey(write.Key)) && string(record.Principal) == ledger.RetentionPrincipal ||
				string(write.Key) == ledger.DeletionIndexKey && string(record.Principal) == ledger.ExpiryPrincipal ||
				string(write.Key) == membership.HeldVersionsKey && string(record.Principal) == membership.HeldVersionsPrincipal {
				continue
			}
			isSystem, right := transaction.IsSystemKey(write.Key), access.Write
			if isSystem {
				right = access.Admin
			}
			if isAllowed := isFirst && isSystem || (&access.Principal{Record: author}).Allows(right, write.Key); !isAllowed {
				return fmt.Errorf("record %s writes %q as principal %q, which lacks the right (known=%t revoked=%t)",
					record.ID, write.Key, record.Principal, isKnown, author.Revoked)
			}
		}
		return nil
	})
}

// addPrincipalChecks runs after runGuests has returned.
func (r *run) addPrincipalChecks(source audit.Source) {
	if guests := r.guests; guests != nil {
		r.result.addCheck("revocation holds on every node", guests.failure, fmt.Sprintf("%d revocations, %d refused requests", guests.revokedCount, guests.refusedCount))
		r.result.addCheck("every record has an authorized author", checkAuthors(source), "replayed from the ledger")
	}
}
