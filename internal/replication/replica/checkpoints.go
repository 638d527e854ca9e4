package replica

import (
	"fmt"
	"slices"
	"time"

	"hubbard.example/ledgerkv/internal/base/codec"
	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/ledger"
)

// While unsigned transactions exist, the leader marks one batch per
// checkpointInterval. Each replica that applies it signs the root of its own
// ledger, and the leader records the first root that a majority signed. A
// signature thus covers committed records only, and no commit waits for one.
const (
	checkpointInterval = 500 * time.Millisecond
	maxOpenCheckpoints = 32
)

type signedCheckpoint struct {
	checkpoint ledger.Checkpoint
	signature  []byte
}

// signatureCollector is speculative state: a rollback resets it.
type signatureCollector struct {
	// proposedVersion is the version that the newest proposed checkpoint covers.
	proposedVersion ledger.Version
	nextRequestAt   time.Time
	signatures      map[ledger.Checkpoint]map[ledger.NodeID][]byte
}

func (r *Replica) advanceCheckpoints() {
	collector := &r.signatures
	if !r.needsCheckpoint() {
		return
	}
	if !r.now.Before(collector.nextRequestAt) {
		collector.nextRequestAt = r.now.Add(checkpointInterval)
		r.sequencer.RequestSignatures()
	}
	// An idle leader would otherwise sleep until its next heartbeat.
	r.wakeBy(collector.nextRequestAt)
}

func (r *Replica) needsCheckpoint() bool {
	proposedVersion := r.signatures.proposedVersion
	if pending := r.verifier.GetPendingMembership(); pending != nil {
		return proposedVersion < pending.Version
	}
	isSettling := !r.isMembershipSettled() && proposedVersion <= r.verifier.GetMembership().Version
	return isSettling || r.applied.LastTransaction > proposedVersion
}

// signLedger runs on the Apply stage. While a membership record is pending it
// signs that record's handover instead. It returns nil on a node that is no signer.
func (r *Replica) signLedger(version ledger.Version) (*signedCheckpoint, error) {
	verifier := r.applier.verifier.Load()
	if pending := verifier.GetPendingMembership(); pending != nil {
		version = pending.Version
	}
	if !verifier.GetSigningMembership(version).IsVoter(r.nodeID) {
		return nil, nil
	}
	root, err := r.chunks.GetRootHash(version)
	if err != nil {
		return nil, fmt.Errorf("compute the tree root at version %d: %w", version, err)
	}
	checkpoint := verifier.NewCheckpoint(version, root)
	return &signedCheckpoint{checkpoint: checkpoint, signature: r.options.Signer.SignCheckpoint(checkpoint)}, nil
}

func (r *Replica) sendSignature(signed *signedCheckpoint) {
	if leaderID := r.observed.LeaderID; leaderID == r.nodeID {
		r.addSignature(r.nodeID, signed)
	} else if leaderID != 0 {
		message := codec.AppendUvarint([]byte{byte(cluster.SignatureMessage)}, signed.checkpoint.Version)
		message = slices.Concat(message, signed.checkpoint.Root[:], signed.checkpoint.MembershipHash[:], signed.signature)
		r.options.Network.Send(leaderID, cluster.ControlStream, message)
	}
}

// decodeSignature returns nil for a signer that this node does not know as a voter yet.
func (r *Replica) decodeSignature(peerID ledger.NodeID, body []byte) (*signedCheckpoint, error) {
	decoder := codec.NewDecoder(body)
	signed := &signedCheckpoint{checkpoint: ledger.Checkpoint{Version: ledger.Version(decoder.ReadUvarint())}}
	copy(signed.checkpoint.Root[:], decoder.ReadFixed(len(signed.checkpoint.Root)))
	copy(signed.checkpoint.MembershipHash[:], decoder.ReadFixed(len(signed.checkpoint.MembershipHash)))
	signed.signature = decoder.ReadRemainder()
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode checkpoint signature: %w", err)
	}
	verifier := r.applier.verifier.Load()
	if !verifier.GetSigningMembership(signed.checkpoint.Version).IsVoter(peerID) {
		return nil, nil
	}
	if !verifier.VerifySignature(peerID, signed.checkpoint, signed.signature) {
		return nil, fmt.Errorf("signature of node %d over version %d is invalid", peerID, signed.checkpoint.Version)
	}
	return signed, nil
}

// mayRecordCheckpoint holds a checkpoint back until this leader has applied what
// its signers had applied: a handover needs its membership record, and a later
// checkpoint needs the handover.
func (r *Replica) mayRecordCheckpoint(checkpoint ledger.Checkpoint) bool {
	pending := r.verifier.GetPendingMembership()
	switch {
	case checkpoint.Version <= r.signatures.proposedVersion:
		return false
	case checkpoint.IsHandover():
		return pending != nil && pending.Version == checkpoint.Version && !r.isBeingRemoved()
	}
	return pending == nil || checkpoint.Version < pending.Version
}

func (r *Replica) addSignature(signerID ledger.NodeID, signed *signedCheckpoint) {
	if signed == nil || !r.sequencer.IsActive() || !r.mayRecordCheckpoint(signed.checkpoint) {
		return
	}
	collector, checkpoint := &r.signatures, signed.checkpoint
	signatures := collector.signatures[checkpoint]
	if signatures == nil {
		if len(collector.signatures) == maxOpenCheckpoints {
			clear(collector.signatures)
		}
		signatures = map[ledger.NodeID][]byte{}
		collector.signatures[checkpoint] = signatures
	}
	signatures[signerID] = signed.signature
	if len(signatures) == cluster.GetMajority(len(r.verifier.GetSigningMembership(checkpoint.Version).GetVoterIDs())) {
		collector.proposedVersion = checkpoint.Version
		delete(collector.signatures, checkpoint)
		r.sequencer.AddCheckpoint(r.verifier.EncodeNote(checkpoint, signatures), checkpoint.IsHandover())
	}
}
