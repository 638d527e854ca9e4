package pki

import (
	"bytes"
	"crypto/x509"
	"slices"
	"sync/atomic"
	"time"
)

// maxExpiryDelay bounds how late a waiter notices an expiry after a step of the wall clock.
const maxExpiryDelay = 5 * time.Second

// Chain holds the certificates that the other end of a connection presented. It is safe for concurrent use.
//
// Invariant: a verification is reused only while the trusted CAs are the same and no
// certificate has become valid or expired, so an open connection is judged like a new one.
type Chain struct {
	identity  *Identity
	presented []*x509.Certificate
	verify    func(*material, []*x509.Certificate) ([]*x509.Certificate, error)
	last      atomic.Pointer[verification]
}

type verification struct {
	material *material
	err      error
	// validUntil is zero if only a change of material can change err.
	validUntil time.Time
	// outsideValidity holds the presented and trusted certificates that were not valid by the local clock, if err is set.
	outsideValidity []*x509.Certificate
}

// NewClientChain returns a Chain that requires a client certificate from a CA of ca.crt or client-ca.crt.
func (i *Identity) NewClientChain(presented []*x509.Certificate) *Chain {
	return &Chain{identity: i, presented: presented, verify: (*material).verifyClientChain}
}

// IsCached reports whether Check would return without a verification.
func (c *Chain) IsCached() bool {
	return c.isCurrent(c.last.Load())
}

func (c *Chain) isCurrent(last *verification) bool {
	return last != nil && last.material == c.identity.current.Load() && (last.validUntil.IsZero() || !time.Now().After(last.validUntil))
}

// Check returns nil if the chain is trusted now.
func (c *Chain) Check() error {
	return c.getVerification().err
}

// MayBeTrustedAt reports whether the last Check may have failed only because the local clock
// differed from referenceTime, which is zero if it is unknown.
func (c *Chain) MayBeTrustedAt(referenceTime time.Time) bool {
	last := c.last.Load()
	return last != nil && slices.ContainsFunc(last.outsideValidity, func(certificate *x509.Certificate) bool {
		return referenceTime.IsZero() || IsValidAt(certificate, referenceTime)
	})
}

// IsExpiredAt reports whether the last Check succeeded with a certificate that has expired at referenceTime.
func (c *Chain) IsExpiredAt(referenceTime time.Time) bool {
	last := c.last.Load()
	return last != nil && last.err == nil && referenceTime.After(last.validUntil)
}

// IsValidAt reports whether referenceTime is in the validity period of certificate.
func IsValidAt(certificate *x509.Certificate, referenceTime time.Time) bool {
	return !referenceTime.Before(certificate.NotBefore) && !referenceTime.After(certificate.NotAfter)
}

// IsUsableSelfSigned reports whether certificate is a self-signed one with which a client can authenticate at referenceTime.
func IsUsableSelfSigned(certificate *x509.Certificate, referenceTime time.Time) bool {
	return IsValidAt(certificate, referenceTime) && !IsNodeCertificate(certificate) && !certificate.IsCA &&
		certificate.CheckSignature(certificate.SignatureAlgorithm, certificate.RawTBSCertificate, certificate.Signature) == nil
}

func (c *Chain) getVerification() *verification {
	if last := c.last.Load(); c.isCurrent(last) {
		return last
	}
	result, now := &verification{material: c.identity.current.Load()}, time.Now()
	var verified []*x509.Certificate
	if verified, result.err = c.verify(result.material, c.presented); result.err == nil {
		result.validUntil = getExpiry(verified)
	} else {
		for _, certificate := range slices.Concat(c.presented, result.material.authorities, result.material.clientAuthorities) {
			if !IsValidAt(certificate, now) {
				result.outsideValidity = append(result.outsideValidity, certificate)
			}
			if start := certificate.NotBefore; start.After(now) && (result.validUntil.IsZero() || start.Before(result.validUntil)) {
				result.validUntil = start
			}
		}
	}
	c.last.Store(result)
	return result
}

// WaitUntilUntrusted returns the error of Check once there is one, an error once the chain has expired by the majority's time, or nil once done is closed.
func (c *Chain) WaitUntilUntrusted(done <-chan struct{}) error {
	for {
		current := c.getVerification()
		if current.err != nil {
			return current.err
		}
		if err := c.identity.checkMajorityTime(current.validUntil); err != nil {
			return err
		}
		select {
		case <-done:
			return nil
		case <-current.material.replaced:
		case <-time.After(min(time.Until(current.validUntil)+time.Millisecond, maxExpiryDelay)):
		}
	}
}

// getExpiry returns the earliest NotAfter of certificates.
func getExpiry(certificates []*x509.Certificate) time.Time {
	return slices.MinFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

func (m *material) verifyClientChain(presented []*x509.Certificate) ([]*x509.Certificate, error) {
	return verifyChain(selectIssuedChain(presented, slices.Concat(m.authorities, m.clientAuthorities)), m.clientRoots, x509.ExtKeyUsageClientAuth)
}

// verifyMemberChain requires both usages in either direction, so a CA that is limited to clientAuth issues no member.
func (m *memberFiles) verifyMemberChain(presented []*x509.Certificate) ([]*x509.Certificate, error) {
	presented = selectIssuedChain(presented, m.authorities)
	if _, err := verifyChain(presented, m.memberRoots, x509.ExtKeyUsageClientAuth); err != nil {
		return nil, err
	}
	return verifyChain(presented, m.memberRoots, x509.ExtKeyUsageServerAuth)
}

// selectIssuedChain returns the leaf, and the intermediates that descend from one of authorities. Verification
// starts at the leaf, so it would otherwise check up to 100 signatures with keys that the sender has chosen.
func selectIssuedChain(presented, authorities []*x509.Certificate) []*x509.Certificate {
	issuers, remaining := slices.Clone(authorities), slices.Clone(presented[1:])
	for index := 0; index < len(issuers); index++ {
		remaining = slices.DeleteFunc(remaining, func(certificate *x509.Certificate) bool {
			isIssued := bytes.Equal(certificate.RawIssuer, issuers[index].RawSubject) && certificate.CheckSignatureFrom(issuers[index]) == nil
			if isIssued {
				issuers = append(issuers, certificate)
			}
			return isIssued
		})
	}
	return slices.Concat(presented[:1], issuers[len(authorities):])
}

// verifyChain returns the chain that expires last.
func verifyChain(presented []*x509.Certificate, roots *x509.CertPool, usage x509.ExtKeyUsage) ([]*x509.Certificate, error) {
	chains, err := presented[0].Verify(x509.VerifyOptions{Roots: roots, Intermediates: newPool(presented[1:]), KeyUsages: []x509.ExtKeyUsage{usage}})
	if err != nil {
		return nil, err
	}
	return slices.MaxFunc(chains, func(a, b []*x509.Certificate) int { return getExpiry(a).Compare(getExpiry(b)) }), nil
}
