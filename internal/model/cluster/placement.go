package cluster

import (
	"fmt"
	"regexp"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// MinRemoteRoundTrip is the shortest round trip at which two members without labels count as being in different sites.
const MinRemoteRoundTrip = 1500 * time.Microsecond

var sitePattern = regexp.MustCompile(`^([A-Za-z0-9][A-Za-z0-9._-]{0,62})?$`)

// Placement is what a member's configuration says about its location. It is not replicated, and affects only speed.
type Placement struct {
	// Site is empty if the round trips decide which members share a site.
	Site string `json:"site,omitempty"`
	// LeaderPriority makes the leadership move to this member from any with a lower one.
	LeaderPriority uint8 `json:"leader_priority,omitempty"`
}

// ValidateSite accepts the empty label.
func ValidateSite(site string) error {
	if !sitePattern.MatchString(site) {
		return fmt.Errorf("site label %.80q is invalid, expected up to 63 ASCII letters, digits, dots, hyphens or underscores that start with a letter or digit", site)
	}
	return nil
}

// IsRemote reports whether two members are in different sites. Their labels decide if both have one, and otherwise roundTrip, which is 0 if unknown.
func IsRemote(firstSite, secondSite string, roundTrip time.Duration) bool {
	if firstSite != "" && secondSite != "" {
		return firstSite != secondSite
	}
	return roundTrip >= MinRemoteRoundTrip
}

// ReplicationStatus is a leader's view of its followers.
type ReplicationStatus struct {
	// HasSpareVoter is set if a majority would remain after the failure of one more voter.
	HasSpareVoter bool `json:"spare_voter"`
	// FailoverStallSeconds is how long commits would then wait for a lagging voter, at its present rate.
	FailoverStallSeconds float64          `json:"failover_stall_seconds"`
	Followers            []FollowerStatus `json:"followers,omitempty"`
}

// FollowerStatus describes one follower as its leader sees it.
type FollowerStatus struct {
	ID ledger.NodeID `json:"id"`
	// IsRemote is set if it is in another site than the leader.
	IsRemote bool `json:"remote"`
	// RelayID is the follower that passes the entries to it, or 0.
	RelayID ledger.NodeID `json:"relay_id,omitempty"`
	// LagSeconds is the time that it needs for the committed entries that it lacks or, while it takes none, the time for which it has not.
	LagSeconds float64 `json:"lag_seconds"`
}
