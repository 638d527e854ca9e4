package cosign

import (
	"bytes"
	"fmt"
	"net/http"
)

// Refusal is the answer of a node that has no hash. Its status and its code, which is
// the whole body, are constants of the peer protocol: release 0.2.0 uses the same.
type Refusal struct {
	status int
	code   string
}

var (
	// RefusalUnconfirmedCopy comes from a node whose store is an unconfirmed copy.
	RefusalUnconfirmedCopy = Refusal{http.StatusNotFound, "the store is an unconfirmed copy"}
	// RefusalReplicaClosed comes from a node that can neither hash nor serve, as on a full disk.
	RefusalReplicaClosed = Refusal{http.StatusServiceUnavailable, "replica is closed until a repair"}

	refusalNotRetained = Refusal{http.StatusNotFound, "flush point is not retained"}
)

// WriteResponse answers a request for Path.
func (r Refusal) WriteResponse(writer http.ResponseWriter) {
	http.Error(writer, r.code, r.status)
}

// decodeRefusal takes any other status 404 for a voter that lacks this hash, but may have a later one.
func decodeRefusal(status int, body []byte) error {
	switch refusal := (Refusal{status, string(bytes.TrimSpace(body))}); {
	case refusal == RefusalUnconfirmedCopy:
		return fmt.Errorf("%w: %s", errUnconfirmedCopy, refusal.code)
	case refusal == RefusalReplicaClosed:
		return errReplicaClosed
	case status == http.StatusNotFound:
		return fmt.Errorf("%w: %q", errNoHash, refusal.code)
	default:
		return fmt.Errorf("HTTP status %d: %q", status, refusal.code)
	}
}
