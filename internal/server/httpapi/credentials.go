package httpapi

import (
	"bytes"

	"github.com/valyala/fasthttp"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/server/service"
)

var (
	errNoCredential   = service.NewError(service.CodeUnauthenticated, "the request has no credential: send the header Authorization: Bearer TOKEN, or a client certificate")
	errMalformedToken = service.NewError(service.CodeUnauthenticated, "header Authorization is malformed or repeated, expected Bearer and a token of at least %d characters", access.MinTokenBytes)
)

// readCredentials sets e.call.Credentials. A token takes precedence over the
// connection's certificate, so that a gateway can act for several principals.
func (e *exchange) readCredentials(clientService *service.Service) *service.Error {
	if headers := e.Request.Header.PeekAll(fasthttp.HeaderAuthorization); len(headers) > 0 {
		scheme, token, _ := bytes.Cut(headers[0], []byte(" "))
		if token = bytes.TrimSpace(token); len(headers) > 1 || !bytes.EqualFold(scheme, []byte("Bearer")) || len(token) < access.MinTokenBytes {
			return errMalformedToken
		}
		e.call.Credentials[0] = access.Credential{TokenSHA256: access.ComputeHash(token)}
		return nil
	}
	return e.readCertificate(clientService)
}
