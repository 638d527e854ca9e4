package httpapi

import (
	"bytes"
	"crypto/subtle"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/server/service"
)

// maxRetainedTokenBytes bounds the memory of a hashedToken.
const maxRetainedTokenBytes = 256

var (
	errNoCredential   = service.NewError(service.CodeUnauthenticated, "the request has no credential: send the header Authorization: Bearer TOKEN, or a client certificate")
	errMalformedToken = service.NewError(service.CodeUnauthenticated, "header Authorization is malformed or repeated, expected Bearer and a token of at least %d characters", access.MinTokenBytes)
)

// readCredentials sets e.call.Credentials. A token takes precedence over the
// connection's certificate, so that a gateway can act for several principals.
func (s *Server) readCredentials(e *exchange) *service.Error {
	value, count := e.request.Header.GetValues("Authorization")
	if count == 0 {
		return e.readCertificate(s.service, s.identity)
	}
	scheme, token, _ := bytes.Cut(value, []byte(" "))
	if token = bytes.TrimSpace(token); count > 1 || !bytes.EqualFold(scheme, []byte("Bearer")) || len(token) < access.MinTokenBytes {
		return errMalformedToken
	}
	e.call.Credentials[0] = access.Credential{TokenSHA256: e.connection.token.computeHash(token)}
	return nil
}

// hashedToken is the last token of a connection. It says nothing about whether the token is valid.
type hashedToken struct {
	token []byte
	hash  string
}

// computeHash compares in constant time, since the users of a gateway share its connections.
func (t *hashedToken) computeHash(token []byte) string {
	if len(token) > maxRetainedTokenBytes {
		return access.ComputeHash(token)
	}
	if subtle.ConstantTimeCompare(token, t.token) == 0 {
		t.token, t.hash = append(t.token[:0], token...), access.ComputeHash(token)
	}
	return t.hash
}
