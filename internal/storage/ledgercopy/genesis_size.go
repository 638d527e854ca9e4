package ledgercopy

import (
	"encoding/json"
	"fmt"

	"hubbard.example/ledgerkv/ledger"
)

// reservedGenesisBytes holds the fields and the members of a new genesis, apart from its parent's genesis and chain.
const reservedGenesisBytes = 64 << 10

// CheckChainFits fails if the genesis record of a ledger restored from genesis cannot hold chain.
func CheckChainFits(genesis *ledger.Genesis, chain []ledger.Handover) error {
	encoded, err := json.Marshal(chain)
	if sizeBytes := len(genesis.GetRecord().Payload) + len(encoded) + reservedGenesisBytes; sizeBytes > ledger.MaxGenesisBytes {
		return fmt.Errorf("with the %d membership changes of ledger %s, the genesis record of a restore has about %d bytes, and the limit is %d",
			len(chain), genesis.LedgerID, sizeBytes, ledger.MaxGenesisBytes)
	}
	return err
}
