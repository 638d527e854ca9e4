package provision

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/config"
)

const peerCheckTimeout = 2 * time.Second

// CheckPeersAccept makes the new node's TLS handshake with each of its peers, because the copies of their
// files in the cluster directory may be outdated. It fails if one handshake is refused and none succeeds.
// A peer that cannot be reached shows nothing: a firewall may admit only members to the peer port.
func CheckPeersAccept(ctx context.Context, node *config.Config) error {
	if node.Insecure {
		return nil
	}
	identity, _, err := node.LoadSecurity(slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, peerCheckTimeout)
	defer cancel()
	peers := slices.DeleteFunc(slices.Clone(node.Members), func(member config.Member) bool { return member.ID == node.NodeID })
	results := make(chan error, len(peers))
	for _, peer := range peers {
		go func() { results <- identity.ProbePeer(ctx, peer.ID, peer.PeerAddress) }()
	}
	var refusal error
	for range peers {
		if err := <-results; err == nil {
			return nil
		} else if errors.Is(err, pki.ErrUntrustedPeer) {
			refusal = fmt.Errorf("node %d could not join: %w; copy each member's current %s into its directory in the cluster directory, and give the current CA with --ca-cert and --ca-key",
				node.NodeID, err, pki.AuthorityFileName)
		}
	}
	return refusal
}
