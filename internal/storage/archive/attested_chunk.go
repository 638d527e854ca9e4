package archive

import (
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

var errAttestationUnusable = errors.New("no attestation may replace the later chunks")

// FindMajorityAttestation implements chunkstore.AttestingArchive. It makes no request unless a later chunk is damaged.
func (r *Reader) FindMajorityAttestation(version ledger.Version) (*ledger.ChunkAttestation, error) {
	if ledger.Version(r.lastDamagedVersion.Load()) <= version || r.MayUseAttestations == nil || !r.MayUseAttestations(version) {
		return nil, errAttestationUnusable
	}
	verifier, err := r.getVerifier()
	if err != nil {
		return nil, err
	}
	objects, err := r.archive.Bucket.ListObjects(r.ctx, r.archive.GetObjectName(AttestationDirectory), r.archive.GetAttestationStem(version), lookupObjectCount)
	if err != nil {
		return nil, err
	}
	signerIDs := map[objectstore.Digest][]ledger.NodeID{}
	for _, object := range objects {
		key, isValid := r.archive.ParseAttestationName(object.Name)
		if !isValid {
			continue
		}
		attestation, err := r.archive.ReadAttestation(r.ctx, verifier, key)
		if IgnoreDamage(err) != nil {
			return nil, err
		} else if err != nil || attestation.Name.FirstVersion > version {
			continue
		}
		digest := GetAttestedDigest(attestation)
		signerIDs[digest] = append(signerIDs[digest], key.NodeID)
		if isMajority(verifier.GetSigningMembership(key.LastVersion), signerIDs[digest]) || isMajority(verifier.GetMembership(), signerIDs[digest]) {
			// The location may have been exchanged since the first check.
			if !r.MayUseAttestations(version) {
				return nil, errAttestationUnusable
			}
			return attestation, nil
		}
	}
	return nil, fmt.Errorf("no majority of the voters has attested the chunk with version %d", version)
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
