package transport

import (
	"net/http"
	"strconv"

	"hubbard.example/ledgerkv/ledger"
)

// GetSenderID returns the peer that sent a request to Options.Routes.
func GetSenderID(request *http.Request) ledger.NodeID {
	id, _ := strconv.ParseUint(request.Header.Get(senderHeader), 10, 64) // The identity check has parsed it.
	return ledger.NodeID(id)
}
