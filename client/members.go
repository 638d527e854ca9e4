package client

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

const (
	membersPath = "/v1/members"
	// defaultServerTimeout applies to a request without the parameter timeout.
	defaultServerTimeout = 10 * time.Second
)

// MemberList is a cluster's committed membership.
type MemberList struct {
	LedgerID string `json:"ledger_id"`
	// Version is that of the membership record, or 1 if there is none.
	Version ledger.Version `json:"version"`
	// HighestID is the highest ID that a member ever had. A new member takes the next one.
	HighestID ledger.NodeID `json:"highest_id"`
	LeaderID  ledger.NodeID `json:"leader_id"`
	// ClusterVersion is the active one.
	ClusterVersion ledger.ClusterVersion `json:"cluster_version"`
	// IsChanging is set until every learner is promoted and every replaced member removed.
	IsChanging bool          `json:"changing"`
	Members    []ledger.Node `json:"members"`
	// FirstHeldVersions has the first version that each member may have on its disk, from cluster version 3 on.
	// It omits a learner that has copied nothing.
	FirstHeldVersions map[ledger.NodeID]ledger.Version `json:"first_held_versions,omitempty"`
}

// ListMembers returns the current members. It is linearizable.
func (c *Client) ListMembers(ctx context.Context) (MemberList, error) {
	var list MemberList
	if failure := c.fetchJSON(ctx, request{target: membersPath, class: classLinearizableRead}, &list); failure != nil {
		return MemberList{}, failure
	}
	return list, nil
}

// AddMember adds node as a learner. The leader promotes it once it has caught
// up, and then removes node.ReplacedID, if that is set. The call may be repeated.
func (c *Client) AddMember(ctx context.Context, node ledger.Node) (MemberList, error) {
	return c.changeMembers(ctx, request{method: http.MethodPut, target: fmt.Sprintf("%s/%d", membersPath, node.ID)}, map[string]any{
		"public_key": node.PublicKey, "peer_address": node.PeerAddress, "client_address": node.ClientAddress, "replaces": node.ReplacedID,
	})
}

// RemoveMember removes a member permanently. The call may be repeated.
func (c *Client) RemoveMember(ctx context.Context, id ledger.NodeID) (MemberList, error) {
	return c.removeMember(ctx, id, url.Values{})
}

// RemoveMemberWithLostDisk is RemoveMember for an unreachable member whose disk is lost. It gives up
// each chunk that only that member may have.
func (c *Client) RemoveMemberWithLostDisk(ctx context.Context, id ledger.NodeID) (MemberList, error) {
	return c.removeMember(ctx, id, url.Values{"disk_lost": {"true"}})
}

func (c *Client) removeMember(ctx context.Context, id ledger.NodeID, query url.Values) (MemberList, error) {
	target := fmt.Sprintf("%s/%d", membersPath, id)
	// The node verifies the remaining copies of the chunks within the request's timeout.
	if timeout := min(c.options.AttemptTimeout, time.Until(c.getDeadline(ctx))).Truncate(time.Second); timeout > defaultServerTimeout {
		query.Set("timeout", fmt.Sprintf("%ds", timeout/time.Second))
	}
	if len(query) > 0 {
		target += "?" + query.Encode()
	}
	return c.changeMembers(ctx, request{method: http.MethodDelete, target: target}, nil)
}

// TransferLeadership makes the voter id the leader, or any other voter if id is 0. A repetition of the
// latter would move the leadership again, so a lost response ends that call with OutcomeUnknown.
func (c *Client) TransferLeadership(ctx context.Context, id ledger.NodeID) (MemberList, error) {
	ctx, cancel := context.WithDeadline(ctx, c.getDeadline(ctx))
	defer cancel()
	if id == 0 {
		// The read fails over, and so directs the only attempt to a node that reaches the leader.
		if failure := c.fetchJSON(ctx, request{target: membersPath, class: classLinearizableRead}, new(MemberList)); failure != nil {
			return MemberList{}, failure.attributeToWrite(RequestID{}, false)
		}
	}
	return c.changeMembers(ctx, request{method: http.MethodPut, target: "/v1/leader", isUnrepeatable: id == 0}, map[string]any{"id": id})
}

func (c *Client) changeMembers(ctx context.Context, r request, body map[string]any) (list MemberList, err error) {
	err = c.changeCluster(ctx, r, body, &list)
	return list, err
}

// changeCluster sends a change, and decodes its answer into response.
func (c *Client) changeCluster(ctx context.Context, r request, body map[string]any, response any) (err error) {
	if body != nil {
		r.contentType = contentTypeJSON
		if r.body, err = json.Marshal(body); err != nil {
			return newError(ErrInvalidRequest, "encode cluster change: %v", err).attributeToWrite(RequestID{}, false)
		}
	}
	r.class, r.deadline = classBulk, c.getDeadline(ctx)
	result := c.executeChange(ctx, r)
	if result.failure == nil {
		result.failure = decodeBody(result.body, response)
	}
	if result.failure != nil {
		return result.failure.attributeToWrite(RequestID{}, result.maybeSubmitted)
	}
	return nil
}
