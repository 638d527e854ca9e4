package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

const (
	principalsPath = "/v1/principals"
	whoamiPath     = "/v1/whoami"
)

// Right is something that a principal may do with keys. No right implies another.
type Right string

// The rights.
const (
	RightRead  Right = "read"
	RightWrite Right = "write"
	RightAudit Right = "audit"
	RightAdmin Right = "admin"
	// RightCreate allows only a put of a key without a value. It needs cluster version 3.
	RightCreate Right = "create"
)

// Grant gives rights on the keys that begin with Prefix.
type Grant struct {
	Prefix string  `json:"prefix"`
	Rights []Right `json:"rights"`
}

// Credential identifies what a client presents, without any secret. Exactly one field is set.
type Credential struct {
	TokenSHA256       string `json:"token_sha256,omitempty"`
	CertificateSHA256 string `json:"certificate_sha256,omitempty"`
	// CommonName matches every client certificate with this subject common name that the cluster's CA signed.
	CommonName string `json:"common_name,omitempty"`
}

// GenerateToken returns a bearer token of 256 random bits, and its Credential.
// The token's prefix lets secret scanners find it.
func GenerateToken() (string, Credential) {
	var secret [32]byte
	_, _ = rand.Read(secret[:]) // It never fails.
	token := "lkv_" + base64.RawURLEncoding.EncodeToString(secret[:])
	hash := sha256.Sum256([]byte(token))
	return token, Credential{TokenSHA256: hex.EncodeToString(hash[:])}
}

// NewCertificateCredential returns the Credential that accepts exactly certificate, whoever signed it.
func NewCertificateCredential(certificate *x509.Certificate) Credential {
	hash := sha256.Sum256(certificate.Raw)
	return Credential{CertificateSHA256: hex.EncodeToString(hash[:])}
}

// RateLimit bounds what each node serves a principal. A rate of 0 is no bound. A request above it gets ErrOverloaded, which the client retries.
type RateLimit struct {
	RequestsPerSecond uint64 `json:"requests_per_second,omitzero"`
	BytesPerSecond    uint64 `json:"bytes_per_second,omitzero"`
}

// Principal is a party that may use the cluster.
type Principal struct {
	Name        string       `json:"name"`
	Grants      []Grant      `json:"grants"`
	Credentials []Credential `json:"credentials"`
	RateLimit   RateLimit    `json:"rate_limit,omitzero"`
	Revoked     bool         `json:"revoked"`
	// TransactionID is the last change.
	TransactionID TransactionID `json:"transaction_id,omitzero"`
	// Certificates holds newly pinned certificates in DER. PutPrincipal needs them from the
	// admin of a prefix, who may pin only self-signed ones. Without them, a lagging node still
	// accepts a certificate by its common name. They are not stored.
	Certificates [][]byte `json:"certificates,omitempty"`
}

// GetOwnPrincipal returns the principal of this client's credential.
func (c *Client) GetOwnPrincipal(ctx context.Context) (Principal, error) {
	own, err := c.fetchOwnPrincipal(ctx)
	return own.Principal, err
}

type ownPrincipalBody struct {
	Principal
	ReadAt TransactionID `json:"read_at"`
}

func (c *Client) fetchOwnPrincipal(ctx context.Context) (own ownPrincipalBody, err error) {
	if failure := c.fetchJSON(ctx, request{target: whoamiPath, class: classLinearizableRead}, &own); failure != nil {
		return ownPrincipalBody{}, failure
	}
	return own, nil
}

// GetPrincipal returns a principal that the caller manages, or ErrNotFound.
func (c *Client) GetPrincipal(ctx context.Context, name string) (Principal, error) {
	r := request{target: principalsPath + "/" + url.PathEscape(name), class: classLinearizableRead}
	var principal Principal
	if failure := c.fetchJSON(ctx, r, &principal); failure != nil {
		return Principal{}, failure
	}
	return principal, nil
}

// ListPrincipals returns the principals that the caller manages, in order of name and at one version.
func (c *Client) ListPrincipals(ctx context.Context) ([]Principal, error) {
	ctx, cancel := context.WithDeadline(ctx, c.getDeadline(ctx))
	defer cancel()
	byName := map[string]Principal{}
	// Invariant: byName has the current record of each managed principal that has not changed after changedAfter.
	var changedAfter TransactionID
	for {
		first, isOneVersion, failure := c.mergePrincipalPages(ctx, changedAfter, byName)
		switch {
		case failure != nil:
			return nil, failure
		case !isOneVersion && first.ChangedAt.IsZero():
			return nil, newError(ErrInvalidResponse, "the first page of principals has no changed_at")
		case !isOneVersion:
			changedAfter = first.ChangedAt
		case changedAfter.IsZero() || len(byName) == first.ManagedCount:
			return slices.SortedFunc(maps.Values(byName), func(a, b Principal) int { return strings.Compare(a.Name, b.Name) }), nil
		default: // byName has a principal that the caller no longer manages.
			byName, changedAfter = map[string]Principal{}, TransactionID{}
		}
	}
}

type principalPage struct {
	Items        []Principal   `json:"items"`
	HasMore      bool          `json:"has_more"`
	ChangedAt    TransactionID `json:"changed_at"`
	ManagedCount int           `json:"managed_count"`
}

// mergePrincipalPages adds every page to byName, and returns the first. A zero changedAfter selects all principals.
func (c *Client) mergePrincipalPages(ctx context.Context, changedAfter TransactionID, byName map[string]Principal) (first principalPage, isOneVersion bool, _ *Error) {
	target := principalsPath + "?limit=10000"
	if !changedAfter.IsZero() {
		target += "&changed_after=" + changedAfter.String()
	}
	for startAfter := ""; ; {
		var page principalPage
		if failure := c.fetchJSON(ctx, request{target: target + "&start_after=" + url.QueryEscape(startAfter), class: classBulk}, &page); failure != nil {
			return first, false, failure
		}
		if startAfter == "" {
			first, isOneVersion = page, true
		} else if page.ChangedAt.IsZero() || page.ChangedAt != first.ChangedAt {
			isOneVersion = false
		}
		for _, principal := range page.Items {
			byName[principal.Name], startAfter = principal, principal.Name
		}
		if !page.HasMore || len(page.Items) == 0 {
			return first, isOneVersion, nil
		}
	}
}

// PutPrincipal adds principal or, if its TransactionID is set, replaces that
// version of it. The call may be repeated. Any other existing version gives ErrPrincipalConflict.
func (c *Client) PutPrincipal(ctx context.Context, principal Principal) (TransactionID, error) {
	// A node keeps the current limit if the field is absent.
	id, err := c.putPrincipalBody(ctx, principal.Name, struct {
		Principal
		RateLimit RateLimit `json:"rate_limit"`
	}{principal, principal.RateLimit})
	// Release 0.2.0 refuses the field, and no principal has a limit while it is a member.
	if principal.RateLimit == (RateLimit{}) && errors.Is(err, ErrInvalidRequest) && strings.Contains(err.Error(), "rate_limit") {
		return c.putPrincipalBody(ctx, principal.Name, principal)
	}
	return id, err
}

func (c *Client) putPrincipalBody(ctx context.Context, name string, principal any) (TransactionID, error) {
	body, err := json.Marshal(principal)
	if err != nil {
		return TransactionID{}, newError(ErrInvalidRequest, "encode principal: %v", err).attributeToWrite(RequestID{}, false)
	}
	return c.changePrincipal(ctx, name, request{method: http.MethodPut, contentType: contentTypeJSON, body: body})
}

// RevokePrincipal ends a principal's access permanently. The call may be repeated.
func (c *Client) RevokePrincipal(ctx context.Context, name string) (TransactionID, error) {
	return c.changePrincipal(ctx, name, request{method: http.MethodDelete})
}

func (c *Client) changePrincipal(ctx context.Context, name string, r request) (TransactionID, error) {
	r.target, r.class, r.deadline = principalsPath+"/"+url.PathEscape(name), classBulk, c.getDeadline(ctx)
	body, failure := c.decodeWriteResult(c.executeChange(ctx, r), RequestID{}, StatusCommitted)
	if failure != nil {
		return TransactionID{}, failure
	}
	return body.TransactionID, nil
}
