package archive

import (
	"context"
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

var errAttestationUnusable = errors.New("no attestation may replace the later chunks")

// FindMajorityAttestation implements chunkstore.AttestingArchive. It makes no request unless a later chunk is damaged.
func (r *Reader) FindMajorityAttestation(version ledger.Version) (*ledger.ChunkAttestation, error) {
	if ledger.Version(r.lastDamagedVersion.Load()) <= version || r.mayUseAttestations == nil || !r.mayUseAttestations(version) {
		return nil, errAttestationUnusable
	}
	verifier, err := r.getVerifier()
	if err != nil {
		return nil, err
	}
	objects, err := r.archive.bucket.ListObjects(r.ctx, r.archive.getName(attestationDirectory), r.archive.getAttestationStem(version), lookupObjectCount)
	if err != nil {
		return nil, err
	}
	signerIDs := map[objectstore.Digest][]ledger.NodeID{}
	for _, object := range objects {
		key, isValid := r.archive.parseAttestationName(object.Name)
		if !isValid {
			continue
		}
		attestation, err := r.archive.readAttestation(r.ctx, verifier, key)
		if ignoreDamage(err) != nil {
			return nil, err
		} else if err != nil || attestation.Name.FirstVersion > version {
			continue
		}
		digest := getAttestedDigest(attestation)
		signerIDs[digest] = append(signerIDs[digest], key.nodeID)
		if isMajority(verifier.GetSigningMembership(key.lastVersion), signerIDs[digest]) || isMajority(verifier.GetMembership(), signerIDs[digest]) {
			// The location may have been exchanged since the first check.
			if !r.mayUseAttestations(version) {
				return nil, errAttestationUnusable
			}
			return attestation, nil
		}
	}
	return nil, fmt.Errorf("no majority of the voters has attested the chunk with version %d", version)
}

// hasLocalRoot reports whether the location now shows a root that replica knows without the archive, and none that differs.
// Such a root commits to every pruned record.
func (a *Archiver) hasLocalRoot(ctx context.Context, replica Replica) bool {
	chunks, hasMatch := replica.Chunks, false
	check := historyCheck{Archive: a.archive, genesis: a.options.Genesis, compare: func(stored ledger.Checkpoint) error {
		if chunks.IsRootPruned(stored.Version) || stored.Version > chunks.GetLastID().Version {
			return nil
		}
		root, err := chunks.GetRootHash(stored.Version)
		if hasMatch = root == stored.Root; err == nil && !hasMatch {
			return ErrOtherHistory
		}
		return err
	}}
	lastSealed := max(chunks.GetLastSealedVersion(), chunks.GetFirstLocalVersion()-1)
	_, err := check.compareEnd(ctx, 0, lastSealed+1)
	return err == nil && hasMatch
}

func isMajority(members *ledger.Membership, ids []ledger.NodeID) bool {
	voterCount := 0
	for _, id := range ids {
		if members.IsVoter(id) {
			voterCount++
		}
	}
	return voterCount >= cluster.GetMajority(len(members.GetVoterIDs()))
}
