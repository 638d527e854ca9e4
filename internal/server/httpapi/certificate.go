package httpapi

import (
	"context"
	"crypto/x509"
	"time"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/network/pki"
	"hubbard.example/ledgerkv/internal/server/service"
)

// expiryCheckInterval is how often a watch or a stream compares its certificate with the majority's time.
const expiryCheckInterval = time.Second

var (
	errCertificateExpired       = service.NewError(service.CodeUnavailable, "the client certificate of this connection has expired; reconnect")
	errCertificateUntrusted     = service.NewError(service.CodeUnavailable, "the CA of this connection's client certificate has expired or was removed; reconnect")
	errAuthorityTimeUnconfirmed = service.NewError(service.CodeUnavailable, "a CA is not valid at this node's time, which no majority confirms; send the same request again to any node")
)

// clientCertificate is what the client of a connection presented. Its requests use it one at a time.
type clientCertificate struct {
	leaf  *x509.Certificate
	hash  string
	chain *pki.Chain
	// accepted is that of the connection's last request.
	accepted certificateValidity
}

// certificateValidity is the condition under which a request's certificate remains a credential. It is zero for a token.
type certificateValidity struct {
	expiresAt time.Time
	// chain is nil unless the common name is a credential.
	chain *pki.Chain
	// service supplies the majority's time, so that a slow local clock extends no certificate.
	service *service.Service
}

func (v certificateValidity) checkValidity() *service.Error {
	if v.expiresAt.IsZero() {
		return nil
	}
	switch majorityTime := v.service.GetMajorityTime(); {
	case !time.Now().Before(v.expiresAt), majorityTime.After(v.expiresAt):
		return errCertificateExpired
	case v.chain != nil && v.chain.Check() != nil, v.chain != nil && v.chain.IsExpiredAt(majorityTime):
		return errCertificateUntrusted
	}
	return nil
}

// newEndSignal returns a channel that is closed when checkValidity would fail. The caller must call stop.
func (v certificateValidity) newEndSignal() (_ <-chan struct{}, stop func()) {
	if v.expiresAt.IsZero() {
		return nil, func() {}
	}
	ctx, cancel := context.WithDeadline(context.Background(), v.expiresAt)
	if v.chain != nil {
		go func() {
			_ = v.chain.WaitUntilUntrusted(ctx.Done()) // checkValidity gives the cause.
			cancel()
		}()
	}
	go func() {
		defer cancel()
		for v.checkValidity() == nil {
			select {
			case <-ctx.Done():
				return
			case <-time.After(expiryCheckInterval):
			}
		}
	}()
	return ctx.Done(), cancel
}

// readCertificate sets e.call.Credentials from the connection.
func (e *exchange) readCertificate(clientService *service.Service, identity *pki.Identity) *service.Error {
	connection := e.connection
	if connection.certificate == nil {
		presented := connection.GetPeerCertificates()
		if len(presented) == 0 {
			return errNoCredential
		}
		connection.certificate = &clientCertificate{leaf: presented[0], hash: access.ComputeHash(presented[0].Raw), chain: identity.NewClientChain(presented)}
	}
	certificate := connection.certificate
	if !certificate.chain.IsCached() {
		connection.Task.Detach()
	}
	e.certificate = certificate.accepted
	if failure := e.confirmCertificate(); failure != nil {
		return failure
	}
	switch leaf, now := certificate.leaf, time.Now(); {
	case pki.IsNodeCertificate(leaf):
		return service.NewError(service.CodeUnauthenticated, "the client certificate is a node's, which is no credential")
	case !pki.IsValidAt(leaf, now):
		if majorityTime := clientService.GetMajorityTime(); majorityTime.IsZero() || pki.IsValidAt(leaf, majorityTime) {
			// The client may have a renewed certificate for its next connection.
			e.response.IsLast = true
			return service.NewError(service.CodeUnavailable, "the client certificate is valid only from %s to %s, and no majority confirms this node's time %s; send the same request again to any node",
				leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
		}
		return service.NewError(service.CodeUnauthenticated, "the client certificate is valid only from %s to %s", leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
	}
	e.call.Credentials[0].CertificateSHA256, e.certificate.expiresAt = certificate.hash, certificate.leaf.NotAfter
	if certificate.chain.Check() == nil {
		e.call.Credentials[1].CommonName, e.certificate.chain = certificate.leaf.Subject.CommonName, certificate.chain
	}
	e.certificate.service = clientService
	if certificate.accepted == e.certificate {
		return nil
	}
	certificate.accepted = e.certificate
	return e.confirmCertificate()
}

// confirmCertificateRefusal returns failure, or a retryable error if only this node's clock may have made the common name no credential.
func (e *exchange) confirmCertificateRefusal(clientService *service.Service, failure *service.Error) *service.Error {
	if failure == nil || failure.Code != service.CodeUnauthenticated || e.call.Credentials[0].CertificateSHA256 == "" {
		return failure
	}
	if e.connection.certificate.chain.MayBeTrustedAt(clientService.GetMajorityTime()) {
		// The connection caches the failed verification, also after the clock is corrected.
		e.response.IsLast = true
		return errAuthorityTimeUnconfirmed
	}
	return failure
}

// confirmCertificate fails if the certificate has stopped being a credential since it was accepted.
func (e *exchange) confirmCertificate() *service.Error {
	failure := e.certificate.checkValidity()
	if failure != nil {
		// The client may have a renewed certificate for its next connection.
		e.response.IsLast = true
	}
	return failure
}
