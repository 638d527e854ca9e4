// Package promotion creates a standby for a running cluster, and promotes it. docs/guides/standby.md describes both.
//
// Invariants:
//  1. The standby's nodes decide a promotion, under the rules of succession.Vote. A statement reaches the cluster, and promotion.json
//     the standby's directory, only after a node has decided. A command without --accept-loss advances no promotion that loses writes.
//  2. A planned switch signs its statement only for a state that has every record and every refusal of the fenced cluster.
//     It makes the fence final before that statement leaves the process, so no concurrent command lets the cluster resume.
//  3. Only the oldest standby is promoted, with or without a fence, so standbys that cannot reach each other start one successor at most.
//     That right passes to another standby only on the operator's explicit confirmation that its holder is stopped for good.
package promotion

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	jsonv2 "github.com/go-json-experiment/json"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/admin/provision"
	"hubbard.example/ledgerkv/internal/base/timing"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/standby"
	"hubbard.example/ledgerkv/internal/server/config"
	"hubbard.example/ledgerkv/ledger"
)

const (
	maxResponseBytes = 16 << 20
	// queryTimeout is the wait for an answer that a node has in memory.
	queryTimeout = 3 * time.Second
	// clusterTimeout is how long no node of the cluster may answer. It covers an election.
	clusterTimeout = 10 * time.Second
	retryDelay     = 50 * time.Millisecond
)

// Standby is the directory that Create wrote.
type Standby struct {
	directory string
	// settings is nil once every node is promoted.
	settings *config.Standby
	members  []config.Member
	scheme   string
	nodes    *http.Client
}

// Open reads the directory of a standby. It needs none of the nodes' keys.
func Open(directory string) (*Standby, error) {
	s := &Standby{directory: directory, scheme: "http://"}
	var err error
	if s.settings, err = config.LoadStandby(directory); errors.Is(err, fs.ErrNotExist) {
		if genesis, genesisErr := config.LoadGenesis(directory); genesisErr == nil {
			return nil, fmt.Errorf("%s is the directory of the cluster with ledger %s, and no standby", directory, genesis.LedgerID)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the standby's directory: %w", err)
	}
	nodes, err := provision.LoadNodes(directory)
	if err != nil || len(nodes) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("%s has no node directory, expected at least one with its config.toml", directory))
	}
	var options client.Options
	if s.members = nodes[0].Members; !nodes[0].Insecure {
		if options, err = client.LoadCredentials(provision.GetAdminDirectory(directory)); err != nil {
			return nil, err
		}
		s.scheme, options.MembersFile = "https://", ""
	}
	s.nodes = options.NewHTTPClient(1)
	return s, nil
}

// Close releases the connections.
func (s *Standby) Close() {
	s.nodes.CloseIdleConnections()
}

// GetFollowedLedgerID returns the ID of the cluster's ledger.
func (s *Standby) GetFollowedLedgerID() string {
	return s.settings.Followed.LedgerID
}

func (s *Standby) listAddresses() (addresses []string) {
	for _, member := range s.members {
		addresses = append(addresses, member.ClientAddress)
	}
	return addresses
}

// responseError is an answer with an error status.
type responseError struct {
	status  int
	message string
}

func (e *responseError) Error() string {
	return fmt.Sprintf("status %d: %s", e.status, e.message)
}

// otherNodeError is the status of another node than the one that the standby has at that address.
type otherNodeError struct {
	address string
	nodeID  ledger.NodeID
	// ledgerID is that of a member, or the one that a standby node would start. followedID is empty on a member.
	ledgerID, followedID, expectedID string
}

func (e *otherNodeError) Error() string {
	return fmt.Sprintf("%s is node %d of ledger %.64q, expected a node of ledger %s", e.address, e.nodeID, e.ledgerID, e.expectedID)
}

func getStatusCode(err error) int {
	if response, isResponse := errors.AsType[*responseError](err); isResponse {
		return response.status
	}
	return 0
}

// exchangeJSON sends a GET if body is nil, and otherwise a PUT.
func exchangeJSON(ctx context.Context, httpClient *http.Client, url string, header http.Header, body, result any) error {
	method, content := http.MethodGet, []byte(nil)
	if body != nil {
		var err error
		if content, err = jsonv2.Marshal(body); err != nil {
			return err
		}
		method = http.MethodPut
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(content))
	if err != nil {
		return err
	}
	if header != nil {
		request.Header = header.Clone()
	}
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if content, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes)); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		var failure struct {
			Error struct{ Message string }
		}
		_ = json.Unmarshal(content, &failure) // The status suffices for the answer of a proxy.
		return &responseError{response.StatusCode, fmt.Sprintf("%.1000s", strings.ToValidUTF8(failure.Error.Message, "?"))}
	}
	return json.Unmarshal(content, result)
}

// NodeResult is the answer of one node of a standby.
type NodeResult[Value any] struct {
	config.Member
	// Value is nil if Err is not.
	Value *Value
	Err   error
}

// askMembers calls ask for all of members at once.
func askMembers[Value any](members []config.Member, ask func(config.Member, *Value) error) []NodeResult[Value] {
	results := make([]NodeResult[Value], len(members))
	var requests sync.WaitGroup
	for index, member := range members {
		requests.Go(func() {
			result := NodeResult[Value]{Member: member, Value: new(Value)}
			if err := ask(member, result.Value); err != nil {
				result.Value, result.Err = nil, fmt.Errorf("node %d: %w", member.ID, err)
			}
			results[index] = result
		})
	}
	requests.Wait()
	return results
}

// ListStatuses asks every node, whether it is promoted or not.
func (s *Standby) ListStatuses(ctx context.Context) []NodeResult[cluster.Status] {
	return s.listStatuses(ctx, s.members)
}

func (s *Standby) listStatuses(ctx context.Context, members []config.Member) []NodeResult[cluster.Status] {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return askMembers(members, func(member config.Member, status *cluster.Status) error {
		if err := exchangeJSON(ctx, s.nodes, s.scheme+member.ClientAddress+"/v1/status", nil, nil, status); err != nil {
			return err
		}
		ledgerID := status.LedgerID
		if status.Standby != nil {
			ledgerID = status.Standby.SuccessorID
		}
		if expected := s.settings.Successor.LedgerID; ledgerID != expected || status.NodeID != member.ID {
			other := &otherNodeError{address: member.ClientAddress, nodeID: status.NodeID, ledgerID: ledgerID, expectedID: expected}
			if status.Standby != nil {
				other.followedID = status.LedgerID
			}
			return other
		}
		return nil
	})
}

func (s *Standby) executeStep(ctx context.Context, key ed25519.PrivateKey, members []config.Member, step standby.Step, request *standby.StepRequest, timeout time.Duration) []NodeResult[standby.Report] {
	ctx, cancel := context.WithTimeout(ctx, timeout+time.Second)
	defer cancel()
	header := http.Header{standby.ProofHeader: {succession.SignProof(key, s.settings.Successor.LedgerID)}}
	return askMembers(members, func(member config.Member, report *standby.Report) error {
		err := exchangeJSON(ctx, s.nodes, fmt.Sprintf("%s%s/v1/promotion/steps/%s?timeout=%v", s.scheme, member.ClientAddress, step, timeout), header, request, report)
		if err == nil && report.IsPreempted {
			return succession.ErrPreempted
		} else if err == nil && report.NodeID != 0 && report.NodeID != member.ID {
			return fmt.Errorf("%s is node %d", member.ClientAddress, report.NodeID)
		}
		return err
	})
}

// Cluster reaches a running cluster as its admin.
type Cluster struct {
	endpoints  []string
	header     http.Header
	httpClient *http.Client
}

// NewCluster refuses the nodes of any ledger but ledgerID.
func NewCluster(options client.Options, ledgerID string) *Cluster {
	return &Cluster{endpoints: append([]string{}, options.ResolveEndpoints()...), header: http.Header{"Ledger-Id": {ledgerID}}, httpClient: options.NewHTTPClient(1)}
}

// Close releases the connections.
func (c *Cluster) Close() {
	c.httpClient.CloseIdleConnections()
}

// exchangeState repeats a request, which must be idempotent, on the nodes in turn. A node of release 0.3.0 refuses the newer fields of body, and receives formerBody.
func (c *Cluster) exchangeState(ctx context.Context, path string, body, formerBody any) (state succession.State, err error) {
	foreignEndpoints := map[string]bool{}
	for deadline := time.Now().Add(clusterTimeout); ; c.endpoints = append(c.endpoints[1:], c.endpoints[0]) {
		endpoint := c.endpoints[0]
		attemptContext, cancel := context.WithTimeout(ctx, queryTimeout)
		url := strings.TrimSuffix(endpoint, "/") + path
		attemptErr := exchangeJSON(attemptContext, c.httpClient, url, c.header, body, &state)
		if getStatusCode(attemptErr) == http.StatusBadRequest && formerBody != nil {
			attemptErr = exchangeJSON(attemptContext, c.httpClient, url, c.header, formerBody, &state)
		}
		if cancel(); attemptErr == nil {
			return state, nil
		}
		// Statuses 404 and 421 describe one endpoint. The failure of a node of the ledger says more.
		var isFinal bool
		switch status := getStatusCode(attemptErr); status {
		case http.StatusNotFound, http.StatusMisdirectedRequest:
			if status == http.StatusNotFound {
				attemptErr = fmt.Errorf("it does not know standbys; upgrade the cluster, and finalize the upgrade: %w", attemptErr)
			}
			foreignEndpoints[endpoint] = true
			if isFinal = !slices.ContainsFunc(c.endpoints, func(other string) bool { return !foreignEndpoints[other] }); isFinal || err == nil {
				err = fmt.Errorf("%s: %w", endpoint, attemptErr)
			}
		default:
			isFinal = status/100 == 4 && status != http.StatusTooManyRequests && status != http.StatusRequestTimeout
			err = fmt.Errorf("%s: %w", endpoint, attemptErr)
		}
		if isFinal || time.Now().After(deadline) || !timing.SleepContext(ctx, retryDelay) {
			return state, err
		}
	}
}

// changeCurrentState sends a change that names the state just read, so that no delayed copy of it undoes a later change. It repeats that after a concurrent one.
func (c *Cluster) changeCurrentState(ctx context.Context, send func(base succession.State) (succession.State, error)) (succession.State, error) {
	base, err := c.GetState(ctx)
	for err == nil {
		state, sendErr := send(base)
		if getStatusCode(sendErr) != http.StatusConflict {
			return state, sendErr
		}
		if state, err = c.GetState(ctx); err != nil || state.SettingsVersion == base.SettingsVersion && state.Fence == base.Fence {
			return state, sendErr
		}
		base = state
	}
	return base, err
}

// ChangeSettings sets change.BaseVersion.
func (c *Cluster) ChangeSettings(ctx context.Context, change succession.SettingsChange) (succession.State, error) {
	return c.changeSettings(ctx, func(succession.Settings) succession.SettingsChange { return change })
}

// changeSettings applies the result of planChange only to the settings from which that was computed.
func (c *Cluster) changeSettings(ctx context.Context, planChange func(base succession.Settings) succession.SettingsChange) (succession.State, error) {
	return c.changeCurrentState(ctx, func(base succession.State) (succession.State, error) {
		change := planChange(base.Settings)
		former := succession.SettingsChange{PublicKey: change.PublicKey, AddedAddresses: change.AddedAddresses, RemovedAddresses: change.RemovedAddresses}
		change.BaseVersion = &base.SettingsVersion
		return c.exchangeState(ctx, "/v1/succession/settings", change, former)
	})
}

// GetState is linearizable.
func (c *Cluster) GetState(ctx context.Context) (succession.State, error) {
	return c.exchangeState(ctx, "/v1/succession/settings", nil, nil)
}

func (c *Cluster) setFence(ctx context.Context, change succession.FenceChange) (succession.State, error) {
	former := change
	if former.BaseVersion = nil; change.BaseVersion == nil {
		return c.exchangeState(ctx, "/v1/succession/fence", change, nil)
	}
	return c.exchangeState(ctx, "/v1/succession/fence", change, former)
}

// liftFence also voids every earlier request for a fence. It fails with status 409 if the fence is final.
func (c *Cluster) liftFence(ctx context.Context, change succession.FenceChange) error {
	_, err := c.changeCurrentState(ctx, func(base succession.State) (succession.State, error) {
		change.BaseVersion = &base.FenceVersion
		return c.setFence(ctx, change)
	})
	return err
}

// announceSuccessor spares the nodes that answer within timeout the wait for their next poll.
func (c *Cluster) announceSuccessor(ctx context.Context, statement succession.SignedStatement, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, endpoint := range c.endpoints {
		requests.Go(func() {
			_ = exchangeJSON(ctx, c.httpClient, strings.TrimSuffix(endpoint, "/")+succession.StatementsPath, c.header, map[string]any{"statement": statement}, new(succession.StatementList))
		})
	}
	requests.Wait()
}

func getPrincipalName(successor *ledger.Genesis) string {
	return "standby-" + strings.TrimPrefix(ledger.GetClientTag(successor.LedgerID), "@")
}

// hasTrustFile reports whether a decided promotion has made this the directory of a cluster.
func (s *Standby) hasTrustFile() bool {
	_, err := os.Stat(config.GetTrustPath(s.directory))
	return err == nil
}

func (s *Standby) getDecisionPath() string {
	return filepath.Join(s.directory, decisionFileName)
}
