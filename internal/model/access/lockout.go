package access

import "slices"

// KeepsAdminAccess reports whether an admin of every key can still authenticate once record has replaced the principal of its
// name. That is taken to hold if such an admin has a token, or if one of proofs, each the credentials that somebody is known to present, leads to one.
// A common name alone shows nothing, since it can be mistyped, and neither does a pin, whose certificate can have expired.
func (t *Table) KeepsAdminAccess(record *Record, proofs ...[]Credential) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	findHolder := func(credential Credential) *Record {
		if slices.Contains(record.Credentials, credential) {
			return record
		} else if holder := t.byCredential[credential]; holder != nil && holder.Name != record.Name {
			return &holder.Record
		}
		return nil
	}
	for _, credentials := range proofs {
		// The first credential with a holder takes precedence, as in FindPrincipal.
		index := slices.IndexFunc(credentials, func(credential Credential) bool { return findHolder(credential) != nil })
		if index >= 0 && findHolder(credentials[index]).allowsPrefix(Admin, "") {
			return true
		}
	}
	for _, other := range t.byName {
		if other.Name != record.Name && !other.ID.IsZero() && other.isAdminWithToken() {
			return true
		}
	}
	return record.isAdminWithToken()
}

func (r *Record) isAdminWithToken() bool {
	return r.allowsPrefix(Admin, "") && slices.ContainsFunc(r.Credentials, func(credential Credential) bool { return credential.TokenSHA256 != "" })
}
