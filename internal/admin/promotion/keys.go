package promotion

import (
	"fmt"
	"slices"

	"hubbard.example/ledgerkv/internal/model/succession"
	"hubbard.example/ledgerkv/internal/replication/continuation"
	"hubbard.example/ledgerkv/internal/replication/standby"
)

// signSuccession returns the statement of p.Key, and the settings of the new ledger. Those have one statement
// for each given key, because a client accepts only the newest key that it has learned.
func (p *promoter) signSuccession(statement succession.Statement, report *standby.Report) (succession.SignedStatement, succession.Settings) {
	signed := statement.Sign(p.Key)
	inherited := report.Succession.AddStatement(signed)
	if p.NewerKey != nil && !p.NewerKey.Equal(p.Key) {
		inherited = inherited.AddStatement(statement.Sign(p.NewerKey))
		inherited.PublicKey = succession.GetPublicKey(p.NewerKey)
	}
	for _, change := range report.LaterSettings {
		if change.Kind == continuation.KindSuccessionKey && change.Name != string(inherited.PublicKey) && change.Name != string(report.Succession.PublicKey) {
			p.result.Warnings = append(p.result.Warnings, fmt.Sprintf("%s named the succession key %.64q, which was not given as --newer-succession-key: a client that has learned it "+
				"does not follow, so give it the new endpoints and ledger_id; stop any old node of release 0.3.0 by hand", change.TransactionID, change.Name))
		}
	}
	if slices.Contains(report.ReplacedSuccessionKeys, inherited.PublicKey) {
		inherited.PublicKey = ""
	}
	return signed, inherited
}
