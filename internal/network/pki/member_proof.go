package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/ledger"
)

// proofCommonName marks the certificate that carries a member's proof: the result of ledger.Signer.SignTLSKey, as its subject key ID.
// It follows the node's chain on the peer port, where releases up to 0.3.0 ignore it as an unused intermediate.
const proofCommonName = "ledgerkv member proof"

// provenCertificate is the certificate of files, with the proof.
type provenCertificate struct {
	files       *memberFiles
	certificate tls.Certificate
}

func computeKeyHash(certificate *x509.Certificate) ledger.Hash {
	return sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
}

// getPeerCertificate returns what this node presents to a peer.
func (i *Identity) getPeerCertificate() (*tls.Certificate, error) {
	files := i.getMaterial().memberFiles
	if i.members == nil {
		return &files.certificate, nil
	}
	if last := i.members.ownCertificate.Load(); last != nil && last.files == files {
		return &last.certificate, nil
	}
	leaf := files.certificate.Leaf
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: proofCommonName}, NotBefore: leaf.NotBefore, NotAfter: leaf.NotAfter,
		SubjectKeyId: i.members.Signer.SignTLSKey(computeKeyHash(leaf)),
	}
	// Nobody verifies the carrier's own signature, so its key is no secret.
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	proof, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create the proof of the signing key: %w", err)
	}
	proven := &provenCertificate{files, files.certificate}
	proven.certificate.Certificate = append(slices.Clip(files.certificate.Certificate), proof)
	i.members.ownCertificate.Store(proven)
	return &proven.certificate, nil
}

// hasValidProof reports whether member has signed the key of presented[0].
func hasValidProof(member ledger.Member, presented []*x509.Certificate) bool {
	proof := presented[len(presented)-1]
	return proof.Subject.CommonName == proofCommonName && member.VerifyTLSKey(computeKeyHash(presented[0]), proof.SubjectKeyId)
}
