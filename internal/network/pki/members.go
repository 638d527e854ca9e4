package pki

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hubbard.example/ledgerkv/ledger"
)

// dialBackTimeout is below the time that the peer port allows for a request.
const dialBackTimeout = 4 * time.Second

// ErrUnprovenMember marks a certificate that a CA of ca.crt issued, but that nothing ties to the member that it names.
var ErrUnprovenMember = errors.New("the certificate comes with no proof of that member's signing key")

// PeerKey is the TLS key with which a member was last admitted.
type PeerKey struct {
	KeyHash ledger.Hash `json:"key_sha256"`
	// AuthorityHash identifies the key of the CA in ca.crt at which the chain ended.
	AuthorityHash ledger.Hash `json:"ca_key_sha256"`
	// IsProven is set if the member has signed KeyHash, and HasProven if it has ever signed a key.
	IsProven  bool `json:"proven"`
	HasProven bool `json:"ever_proven"`
}

// MemberOptions says who the members are. Its functions are called concurrently, during handshakes.
type MemberOptions struct {
	Signer *ledger.Signer
	// FindMember returns a member's signing key and the address at which it is dialled. Either is empty if it is unknown.
	FindMember func(ledger.NodeID) (_ ledger.Member, address string)
	// GetMajorityTime returns zero unless the voters' majority has recently confirmed the time, since a wrong one must not outlast the connections that it closes.
	GetMajorityTime func() time.Time
	// PeerKeys is the last result of ListPeerKeys in an earlier process, or nil.
	PeerKeys map[ledger.NodeID]PeerKey
	// OnPeerKeysChanged must not block.
	OnPeerKeysChanged func()
}

// memberVerifier decides whether a certificate from a CA of ca.crt is that of a member.
//
// Invariant: a TLS key is admitted as a member's only if
//   - that member's signing key has signed it, or
//   - it has answered at that member's address, since releases up to 0.3.0 send no proof. If the member has
//     ever sent one, the CA must also be that of this node or of an admitted key.
//
// A node whose key and address are unknown needs such a CA, or AdmitProvenMember. It may only announce a membership.
type memberVerifier struct {
	MemberOptions
	ownCertificate atomic.Pointer[provenCertificate]
	// dialBackLocks maps a ledger.NodeID to a chan struct{} of capacity 1.
	dialBackLocks sync.Map
	// mutex guards PeerKeys.
	mutex sync.Mutex
}

// RequireMembers makes the peer port's configurations send and check proofs. It precedes their first use.
func (i *Identity) RequireMembers(options MemberOptions) {
	if options.PeerKeys == nil {
		options.PeerKeys = map[ledger.NodeID]PeerKey{}
	}
	i.members = &memberVerifier{MemberOptions: options}
}

// ListPeerKeys follows RequireMembers.
func (i *Identity) ListPeerKeys() map[ledger.NodeID]PeerKey {
	i.members.mutex.Lock()
	defer i.members.mutex.Unlock()
	return maps.Clone(i.members.PeerKeys)
}

func (v *memberVerifier) getPeerKey(id ledger.NodeID) PeerKey {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.PeerKeys[id]
}

func (v *memberVerifier) recordPeerKey(id ledger.NodeID, chain []*x509.Certificate, isProven bool) {
	v.mutex.Lock()
	previous := v.PeerKeys[id]
	next := PeerKey{KeyHash: computeKeyHash(chain[0]), AuthorityHash: computeKeyHash(chain[len(chain)-1]), HasProven: isProven || previous.HasProven}
	next.IsProven = isProven || previous.IsProven && previous.KeyHash == next.KeyHash
	v.PeerKeys[id] = next
	v.mutex.Unlock()
	if next != previous {
		v.OnPeerKeysChanged()
	}
}

// checkMemberAuthority returns an error unless the CA of chain is that of this node or of an admitted key.
func (i *Identity) checkMemberAuthority(chain []*x509.Certificate) error {
	ownChain, authority := i.current.Load().chain, chain[len(chain)-1]
	hash := computeKeyHash(authority)
	isPeerAuthority := slices.ContainsFunc(slices.Collect(maps.Values(i.ListPeerKeys())), func(key PeerKey) bool { return key.AuthorityHash == hash })
	if isPeerAuthority || hash == computeKeyHash(ownChain[len(ownChain)-1]) {
		return nil
	}
	return fmt.Errorf("%w, and its CA %.200q has issued no known member's certificate; if it is a member's, upgrade that node, or renew node %d with that CA",
		ErrUnprovenMember, authority.Subject, i.nodeID)
}

// checkDialedMember takes what the server at the address of member id has presented, and its verified chain.
func (i *Identity) checkDialedMember(id ledger.NodeID, presented, chain []*x509.Certificate) error {
	if i.members == nil {
		return nil
	}
	member, _ := i.members.FindMember(id)
	isProven := hasValidProof(member, presented)
	if !isProven && i.members.getPeerKey(id).HasProven {
		if err := i.checkMemberAuthority(chain); err != nil {
			return err
		}
	}
	i.members.recordPeerKey(id, chain, isProven)
	return nil
}

// CheckCallingMember returns an error unless the caller that presented a trusted certificate of node id is that node. It may dial that node.
func (i *Identity) CheckCallingMember(ctx context.Context, id ledger.NodeID, presented []*x509.Certificate) error {
	if i.members == nil {
		return nil
	}
	keyHash := computeKeyHash(presented[0])
	if known := i.members.getPeerKey(id); known.IsProven && known.KeyHash == keyHash {
		return nil
	}
	member, address := i.members.FindMember(id)
	isProven := hasValidProof(member, presented)
	if !isProven && i.members.getPeerKey(id).KeyHash == keyHash {
		return nil
	}
	chain, err := i.current.Load().verifyMemberChain(presented)
	switch {
	case err != nil:
		return err
	case isProven:
		i.members.recordPeerKey(id, chain, true)
		return nil
	case address != "":
		return i.confirmKeyAtAddress(ctx, id, address, keyHash)
	case member.PublicKey != "":
		return ErrUnprovenMember
	}
	return i.checkMemberAuthority(chain)
}

// AdmitProvenMember makes CheckCallingMember accept the presented key if member, whom FindMember need not know, has signed it.
func (i *Identity) AdmitProvenMember(member ledger.Member, presented []*x509.Certificate) error {
	if i.members == nil || !hasValidProof(member, presented) {
		return ErrUnprovenMember
	}
	chain, err := i.current.Load().verifyMemberChain(presented)
	if err == nil {
		i.members.recordPeerKey(member.ID, chain, true)
	}
	return err
}

// confirmKeyAtAddress makes at most one handshake with member id at a time.
func (i *Identity) confirmKeyAtAddress(ctx context.Context, id ledger.NodeID, address string, keyHash ledger.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, dialBackTimeout)
	defer cancel()
	stored, _ := i.members.dialBackLocks.LoadOrStore(id, make(chan struct{}, 1))
	lock := stored.(chan struct{})
	select {
	case lock <- struct{}{}:
		defer func() { <-lock }()
	case <-ctx.Done():
		return fmt.Errorf("%w, and %s did not answer: %w", ErrUnprovenMember, address, ctx.Err())
	}
	if i.members.getPeerKey(id).KeyHash != keyHash {
		// The handshake records the key.
		connection, err := (&tls.Dialer{Config: i.NewPeerDialConfig(id)}).DialContext(ctx, "tcp", address)
		if err != nil {
			return fmt.Errorf("%w, and the handshake with %s failed: %w", ErrUnprovenMember, address, err)
		}
		_ = connection.Close() // Nothing was sent.
	}
	if i.members.getPeerKey(id).KeyHash != keyHash {
		return fmt.Errorf("%w, and the node at %s has another key", ErrUnprovenMember, address)
	}
	return nil
}

// checkMajorityTime keeps a slow local clock from extending the validity of a peer's chain, which ends at expiry.
func (i *Identity) checkMajorityTime(expiry time.Time) error {
	if i.members != nil && i.members.GetMajorityTime().After(expiry) {
		return fmt.Errorf("the certificate or its CA expired at %s by the time of the voters' majority", expiry.Format(time.RFC3339))
	}
	return nil
}
