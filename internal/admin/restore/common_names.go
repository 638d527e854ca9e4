package restore

import (
	"math"
	"slices"

	"hubbard.example/ledgerkv/internal/model/access"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// warnOfCommonNames reports the principals whose credentials depend on a CA, which no ledger holds.
func (p *ParentState) warnOfCommonNames() error {
	page, err := p.Store.ScanItems(transaction.ScanRange{Prefix: []byte(transaction.PrincipalKeyPrefix), Limit: math.MaxInt, MaxBytes: math.MaxInt})
	var names []string
	for _, item := range page.Items {
		record, err := access.DecodeRecord(item.Value)
		if err == nil && slices.ContainsFunc(record.Credentials, func(credential access.Credential) bool { return credential.CommonName != "" }) {
			names = append(names, record.Name)
		}
	}
	if len(names) > 0 {
		p.AddWarning("%d of the principals, such as %q, authenticate by a common name; their certificates work only if the new nodes' client-ca.crt or ca.crt has their CA, which --client-ca FILE provides",
			len(names), names[0])
	}
	return err
}
