package archive

import (
	"errors"
	"fmt"

	"hubbard.example/ledgerkv/internal/model/cluster"
	"hubbard.example/ledgerkv/internal/storage/objectstore"
	"hubbard.example/ledgerkv/ledger"
)

// FindMajorityAttestation implements chunkstore.AttestingArchive. It makes no request unless a later chunk is damaged.
func (r *Reader) FindMajorityAttestation(version ledger.Version) (*ledger.ChunkAttestation, error) {
	if ledger.Version(r.lastDamagedVersion.Load()) <= version || r.mayUseAttestations == nil || !r.mayUseAttestations(version) {
		return nil, errors.New("no attestation may replace the later chunks")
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
