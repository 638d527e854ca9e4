package ledger

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/note"
)

// Handover proves one membership change to whoever trusts the previous voters.
// The handovers of a ledger, in order, are its chain of trust from trust.json.
type Handover struct {
	// Record is the body of a KindMembership record.
	Record []byte `json:"record"`
	// Checkpoint is the signed note in which the previous voters name that record.
	Checkpoint string `json:"checkpoint"`
}

// Verifier checks checkpoints against the voters that must sign them: those of
// the newest membership whose version is below the tree size. It is immutable,
// and so safe for concurrent use.
type Verifier struct {
	genesis *Genesis
	origin  string
	// epochs starts with the genesis membership; each later one has a handover.
	epochs []*epoch
	// pending is a membership record that no handover has followed yet, or nil.
	pending *epoch
	// parent verifies the checkpoints before the genesis record of a restored ledger, or is nil.
	parent *Verifier
}

// epoch is one membership and its voters' keys.
type epoch struct {
	membership *Membership
	handover   Handover
	leafHash   Hash
	voters     []voterKey // In ascending order of ID.
	keys       note.Verifiers
}

type voterKey struct {
	id  NodeID
	key note.Verifier
}

func newEpoch(membership *Membership, body []byte) (*epoch, error) {
	result := &epoch{membership: membership, handover: Handover{Record: body}, leafHash: HashLeaf(body)}
	var keys []note.Verifier
	for _, node := range membership.Nodes {
		if node.IsLearner {
			continue
		}
		key, err := note.NewVerifier(node.PublicKey)
		if err != nil {
			return nil, fmt.Errorf("public key of member %d: %w", node.ID, err)
		}
		keys, result.voters = append(keys, key), append(result.voters, voterKey{id: node.ID, key: key})
	}
	result.keys = note.VerifierList(keys...)
	return result, nil
}

// NewVerifier returns a Verifier for the ledger of genesis after the membership
// changes in chain, each of which it verifies.
func NewVerifier(genesis *Genesis, chain ...Handover) (*Verifier, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("validate genesis: %w", err)
	}
	return buildVerifier(genesis, chain)
}

func buildVerifier(genesis *Genesis, chain []Handover) (*Verifier, error) {
	first, err := newEpoch(genesis.GetMembership(), nil)
	if err != nil {
		return nil, err
	}
	verifier := &Verifier{genesis: genesis, origin: genesis.getOrigin(), epochs: []*epoch{first}}
	if continued := genesis.GetContinuedGenesis(); continued != nil {
		if verifier.parent, err = buildVerifier(continued, genesis.Parent.Chain); err != nil {
			return nil, fmt.Errorf("parent %s: %w", continued.LedgerID, err)
		}
	}
	for index, handover := range chain {
		if verifier, err = verifier.addHandover(handover); err != nil {
			return nil, fmt.Errorf("handover %d of %d: %w", index+1, len(chain), err)
		}
	}
	return verifier, nil
}

func (v *Verifier) addHandover(handover Handover) (*Verifier, error) {
	announced, err := v.AddMembershipRecord(handover.Record)
	if err != nil {
		return nil, err
	}
	next, checkpoint, err := announced.AddCheckpointRecord([]byte(handover.Checkpoint))
	if err == nil && next.pending != nil {
		return nil, fmt.Errorf("%w: tree size is %d, expected the membership record's version %d",
			ErrInvalidCheckpoint, checkpoint.Version, next.pending.membership.Version)
	}
	return next, err
}

// AddMembershipRecord returns the Verifier after the KindMembership record with
// that body. The record's keys do not count before its handover.
// An ancestor's record changes nothing, since the genesis holds that ancestor's chain.
func (v *Verifier) AddMembershipRecord(body []byte) (*Verifier, error) {
	var record Record
	if err := record.DecodeBody(body); err != nil {
		return nil, err
	}
	current := v.GetMembership()
	switch {
	case record.Kind == KindMembership && v.selectVerifier(record.ID.Version) != v:
		return v, nil
	case record.Kind != KindMembership || record.ID.Version <= current.Version:
		return nil, fmt.Errorf("%w: record %s has kind %d, expected kind %d after version %d",
			ErrInvalidMembership, record.ID, record.Kind, KindMembership, current.Version)
	case v.pending != nil:
		return nil, fmt.Errorf("%w: the membership record at version %d has no handover", ErrInvalidMembership, v.pending.membership.Version)
	}
	membership, err := DecodeMembership(record.ID.Version, record.Payload)
	if err != nil {
		return nil, err
	}
	if err := v.genesis.CheckMembershipChange(current, membership); err != nil {
		return nil, err
	}
	next := *v
	if next.pending, err = newEpoch(membership, bytes.Clone(body)); err != nil {
		return nil, err
	}
	return &next, nil
}

// AddCheckpointRecord opens the payload of a KindCheckpoint record, and returns
// the Verifier after that record: v itself, unless the record is a handover.
func (v *Verifier) AddCheckpointRecord(encoded []byte) (*Verifier, Checkpoint, error) {
	checkpoint, err := v.OpenNote(encoded)
	if err != nil {
		return nil, Checkpoint{}, err
	}
	switch {
	case v.selectVerifier(checkpoint.Version) != v:
	case v.pending != nil && checkpoint.Version == v.pending.membership.Version:
		completed := *v.pending
		completed.handover.Checkpoint = string(encoded)
		return &Verifier{genesis: v.genesis, origin: v.origin, epochs: append(slices.Clip(v.epochs), &completed), parent: v.parent}, checkpoint, nil
	case checkpoint.IsHandover() && v.findEpochAt(checkpoint.Version) == nil:
		return nil, Checkpoint{}, fmt.Errorf("%w: it names a membership record at version %d, and there is none", ErrInvalidCheckpoint, checkpoint.Version)
	}
	return v, checkpoint, nil
}

// selectVerifier returns v or that of the ancestor that wrote version.
func (v *Verifier) selectVerifier(version Version) *Verifier {
	for v.parent != nil && version < v.genesis.GetID().Version {
		v = v.parent
	}
	return v
}

// listKeyChanges returns the leaf hashes of the records that lead to the signers of
// treeSize: the membership records below it, and the genesis record of each restore.
func (v *Verifier) listKeyChanges(treeSize Version) (leafHashes []Hash) {
	if v = v.selectVerifier(treeSize); v.parent != nil {
		record := v.genesis.GetRecord()
		leafHashes = append(v.parent.listKeyChanges(record.ID.Version-1), HashLeaf(record.appendBody(nil)))
	}
	for _, handover := range v.GetChain(treeSize) {
		leafHashes = append(leafHashes, HashLeaf(handover.Record))
	}
	return leafHashes
}

// GetMembership returns the newest membership that has a handover, or that of the genesis record.
func (v *Verifier) GetMembership() *Membership {
	return v.epochs[len(v.epochs)-1].membership
}

// GetPendingMembership returns the membership that waits for its handover, or nil.
func (v *Verifier) GetPendingMembership() *Membership {
	if v.pending == nil {
		return nil
	}
	return v.pending.membership
}

// GetSigningMembership returns the membership whose voters sign the checkpoints of treeSize.
func (v *Verifier) GetSigningMembership(treeSize Version) *Membership {
	return v.getSigningEpoch(treeSize).membership
}

// GetChain returns the handovers that NewVerifier needs to verify a checkpoint of treeSize.
func (v *Verifier) GetChain(treeSize Version) []Handover {
	chain := []Handover{}
	for _, epoch := range v.epochs[1:] {
		if epoch.membership.Version < treeSize {
			chain = append(chain, epoch.handover)
		}
	}
	return chain
}

// NewCheckpoint returns the checkpoint of a tree, which is a handover if the
// tree ends with a membership record.
func (v *Verifier) NewCheckpoint(treeSize Version, root Hash) Checkpoint {
	checkpoint := Checkpoint{Version: treeSize, Root: root}
	if epoch := v.findEpochAt(treeSize); epoch != nil {
		checkpoint.MembershipHash = epoch.leafHash
	}
	return checkpoint
}

// findEpochAt returns the epoch of the membership record at version, or nil.
func (v *Verifier) findEpochAt(version Version) *epoch {
	if v.pending != nil && v.pending.membership.Version == version {
		return v.pending
	}
	if index := slices.IndexFunc(v.epochs, func(epoch *epoch) bool { return epoch.membership.Version == version }); index > 0 {
		return v.epochs[index]
	}
	return nil
}

func (v *Verifier) getSigningEpoch(treeSize Version) *epoch {
	index := len(v.epochs) - 1
	for index > 0 && v.epochs[index].membership.Version >= treeSize {
		index--
	}
	return v.epochs[index]
}

// VerifySignature reports whether id must sign checkpoint, and signature is its signature.
func (v *Verifier) VerifySignature(id NodeID, checkpoint Checkpoint, signature []byte) bool {
	return v.getSigningEpoch(checkpoint.Version).verifySignature(id, checkpoint.formatText(v.origin), signature)
}

// EncodeNote returns the signed note that is the payload of a KindCheckpoint
// record. It holds the voters' signatures in order of ID, without verifying them.
func (v *Verifier) EncodeNote(checkpoint Checkpoint, signatures map[NodeID][]byte) []byte {
	return v.getSigningEpoch(checkpoint.Version).encodeNote(checkpoint.formatText(v.origin), signatures)
}

func (e *epoch) verifySignature(id NodeID, text, signature []byte) bool {
	index := slices.IndexFunc(e.voters, func(voter voterKey) bool { return voter.id == id })
	return index >= 0 && e.voters[index].key.Verify(text, signature)
}

// encodeNote appends the voters' signatures to text in order of ID.
func (e *epoch) encodeNote(text []byte, signatures map[NodeID][]byte) []byte {
	text = append(text, '\n')
	for _, voter := range e.voters {
		if signature, exists := signatures[voter.id]; exists {
			field := append(binary.BigEndian.AppendUint32(nil, voter.key.KeyHash()), signature...)
			text = fmt.Appendf(text, "— %s %s\n", voter.key.Name(), base64.StdEncoding.EncodeToString(field))
		}
	}
	return text
}

// OpenNote returns the checkpoint in a note that a majority of its voters
// signed and that is encoded exactly as EncodeNote encodes it.
func (v *Verifier) OpenNote(encoded []byte) (Checkpoint, error) {
	checkpoint, err := v.genesis.ParseNote(encoded)
	if err != nil {
		return Checkpoint{}, err
	}
	if err := v.selectVerifier(checkpoint.Version).checkNote(checkpoint, encoded); err != nil {
		return Checkpoint{}, fmt.Errorf("%w: %w", ErrInvalidCheckpoint, err)
	}
	return checkpoint, nil
}

func (v *Verifier) checkNote(checkpoint Checkpoint, encoded []byte) error {
	if v.pending != nil && checkpoint.Version > v.pending.membership.Version {
		return fmt.Errorf("it covers version %d, and the membership record at version %d has no handover", checkpoint.Version, v.pending.membership.Version)
	}
	if epoch := v.findEpochAt(checkpoint.Version); epoch != nil && checkpoint.MembershipHash != epoch.leafHash {
		return fmt.Errorf("it does not name the membership record at version %d", checkpoint.Version)
	}
	epoch := v.getSigningEpoch(checkpoint.Version)
	opened, err := note.Open(encoded, epoch.keys)
	if err != nil {
		return err
	}
	signatures := make(map[NodeID][]byte, len(opened.Sigs))
	for _, verified := range opened.Sigs {
		field, err := base64.StdEncoding.DecodeString(verified.Base64)
		if err != nil {
			return fmt.Errorf("signature of %s: %w", verified.Name, err)
		}
		index := slices.IndexFunc(epoch.voters, func(voter voterKey) bool { return voter.key.Name() == verified.Name })
		signatures[epoch.voters[index].id] = field[keyHashBytes:]
	}
	if majority := len(epoch.voters)/2 + 1; len(signatures) < majority {
		return fmt.Errorf("version %d is signed by %d of %d members, expected at least %d", checkpoint.Version, len(signatures), len(epoch.voters), majority)
	}
	if !bytes.Equal(encoded, v.EncodeNote(checkpoint, signatures)) {
		return fmt.Errorf("note of version %d is not in the canonical encoding", checkpoint.Version)
	}
	return nil
}
