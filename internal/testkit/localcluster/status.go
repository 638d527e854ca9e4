package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

const (
	pollInterval   = 20 * time.Millisecond
	statusTimeout  = time.Second
	maxStatusBytes = 1 << 20
)

// GetStatus returns the node's answer to GET /v1/status. It fails at once if
// the node is stopped or paused.
func (n *Node) GetStatus(ctx context.Context) (cluster.Status, error) {
	return n.FetchStatus(ctx, NewHTTPClient(n.credentials, false))
}

// FetchStatus is GetStatus with a result of NewHTTPClient.
func (n *Node) FetchStatus(ctx context.Context, httpClient *http.Client) (status cluster.Status, err error) {
	if state := n.GetState(); state != StateRunning {
		return status, fmt.Errorf("get status: node %d is %s", n.ID, state)
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.Endpoint+"/v1/status", nil)
	if err != nil {
		return status, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return status, fmt.Errorf("get status of node %d: %w", n.ID, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return status, fmt.Errorf("get status of node %d: HTTP status %d", n.ID, response.StatusCode)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxStatusBytes)).Decode(&status); err != nil {
		return status, fmt.Errorf("decode status of node %d: %w", n.ID, err)
	}
	return status, nil
}

// getStatuses queries the running nodes in parallel. It returns the statuses
// that it received, and the errors of the others.
func (c *Cluster) getStatuses(ctx context.Context) (statuses []cluster.Status, err error) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for _, node := range c.Nodes {
		if node.GetState() != StateRunning {
			continue
		}
		group.Go(func() {
			status, statusErr := node.GetStatus(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			if err = errors.Join(err, statusErr); statusErr == nil {
				statuses = append(statuses, status)
			}
		})
	}
	group.Wait()
	return statuses, err
}

// waitUntil polls until check returns nil, a node exits unexpectedly or ctx ends.
func (c *Cluster) waitUntil(ctx context.Context, description string, check func() error) error {
	var lastErr error
	for {
		err := check()
		if exitErr := c.CheckExits(); exitErr != nil {
			return fmt.Errorf("wait until %s: %w", description, exitErr)
		}
		if err == nil {
			return nil
		}
		// A check that ctx interrupted says less than the previous one.
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if !timing.SleepContext(ctx, pollInterval) {
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				lastErr = errors.Join(lastErr, c.DumpSilentNodes(MaxListenDelay))
			}
			return fmt.Errorf("wait until %s: %w: %w", description, ctx.Err(), lastErr)
		}
	}
}

func checkReady(statuses ...cluster.Status) error {
	for _, status := range statuses {
		if !status.Ready {
			return fmt.Errorf("node %d is not ready: role=%s term=%d detail=%q", status.NodeID, status.Role, status.Term, status.Detail)
		}
	}
	return nil
}

// WaitUntilReady waits until every running node can serve reads and writes.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return c.waitUntil(ctx, "the nodes are ready", func() error {
		statuses, err := c.getStatuses(ctx)
		return errors.Join(err, checkReady(statuses...))
	})
}

// WaitUntilConverged waits until every running node is ready and reports the
// same last committed transaction, which it returns.
func (c *Cluster) WaitUntilConverged(ctx context.Context) (committed ledger.TransactionID, err error) {
	err = c.waitUntil(ctx, "the nodes converge", func() error {
		statuses, err := c.getStatuses(ctx)
		for _, status := range statuses {
			if committed = statuses[0].Committed; status.Committed != committed {
				return fmt.Errorf("node %d has committed %s, node %d has committed %s",
					statuses[0].NodeID, committed, status.NodeID, status.Committed)
			}
			if slices.ContainsFunc(status.Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, cluster.IncompleteLedgerAlarm) }) {
				return fmt.Errorf("node %d has the alarms %q", status.NodeID, status.Alarms)
			}
		}
		return errors.Join(err, checkReady(statuses...))
	})
	return committed, err
}

// WaitForLeader returns the running node that a majority of the members,
// itself included, report as the leader of one term.
func (c *Cluster) WaitForLeader(ctx context.Context) (leader *Node, err error) {
	err = c.waitUntil(ctx, "a majority follows a leader", func() error {
		statuses, err := c.getStatuses(ctx)
		for _, candidate := range statuses {
			supporterCount := 0
			for _, status := range statuses {
				if status.LeaderID == candidate.NodeID && status.Term == candidate.Term {
					supporterCount++
				}
			}
			if candidate.Role == cluster.RoleLeader && supporterCount > len(c.Nodes)/2 {
				leader = c.GetNode(candidate.NodeID)
				return nil
			}
		}
		return errors.Join(fmt.Errorf("%d of %d nodes answered", len(statuses), len(c.Nodes)), err)
	})
	return leader, err
}
