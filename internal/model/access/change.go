package access

import (
	"errors"
	"fmt"
	"regexp"
	"slices"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// MaxPrincipalCount bounds the names, revoked ones included, that every node keeps in memory.
const MaxPrincipalCount = 100_000

// ErrNotManaged means that a record has a grant outside the prefixes on which the caller has Admin.
var ErrNotManaged = errors.New("not managed by this principal")

// CanManage reports whether the principal may see and change record: it has
// Admin on the prefix of each grant, or on every key if there is no grant.
func (p *Principal) CanManage(record *Record) bool {
	if len(record.Grants) == 0 {
		return p.allowsPrefix(Admin, "")
	}
	return !slices.ContainsFunc(record.Grants, func(grant Grant) bool { return !p.allowsPrefix(Admin, grant.Prefix) })
}

// firstAdminPattern matches the name of the first admin of a standby. A record of that name would supersede its credential.
var firstAdminPattern = regexp.MustCompile(`^admin@[0-9a-f]{8}$`)

// PlanChange returns the transaction that replaces previous, which is nil for a
// new name, with the valid record. Its conditions fail if previous is outdated,
// or if a principal on which the change depends changes between this call and its execution.
func (t *Table) PlanChange(caller, previous *Principal, record *Record) (transaction.Request, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if err := t.checkChangeLocked(caller, previous, record); err != nil {
		return transaction.Request{}, err
	}
	var current transaction.Item
	current.Key = transaction.GetPrincipalKey(record.Name)
	if previous != nil {
		current.ID = previous.ID
	}
	request := newRecordRequest(record)
	dependency := transaction.Item{Key: []byte(transaction.PrincipalRevisionKey), ID: t.revision.ID}
	if record.Revoked && previous != nil && !previous.allowsPrefix(Admin, "") {
		// checkChangeLocked read only caller and previous. On a follower, t.revision is always outdated while the leader's clients change principals.
		dependency = transaction.Item{Key: transaction.GetPrincipalKey(caller.Name), ID: caller.ID}
	}
	request.Conditions = []transaction.Condition{newUnchangedCondition(current), newUnchangedCondition(dependency)}
	return request, nil
}

func (t *Table) checkChangeLocked(caller, previous *Principal, record *Record) error {
	switch {
	case previous != nil && previous.Revoked:
		return fmt.Errorf("principal %q was revoked by transaction %s, and a name is never issued again", record.Name, previous.ID)
	case previous != nil && !caller.CanManage(&previous.Record), !record.Revoked && !caller.CanManage(record):
		return fmt.Errorf("principal %q is %w: %q needs admin on the prefix of each of its grants", record.Name, ErrNotManaged, caller.Name)
	case previous == nil && firstAdminPattern.MatchString(record.Name) && !caller.allowsPrefix(Admin, ""):
		return fmt.Errorf("principal %q is %w: that may be the name of a successor's first admin, so %q needs admin on every key", record.Name, ErrNotManaged, caller.Name)
	case previous == nil && len(t.byName) >= MaxPrincipalCount:
		return fmt.Errorf("the cluster has %d principals, which is the limit", len(t.byName))
	}
	for index, credential := range record.Credentials {
		if holder := t.byCredential[credential]; holder != nil && holder.Name != record.Name {
			return fmt.Errorf("credentials[%d] belongs to another principal", index)
		}
	}
	if previous == nil || !previous.allowsPrefix(Admin, "") || record.allowsPrefix(Admin, "") {
		return nil
	}
	for _, other := range t.byName {
		if other.Name != record.Name && !other.ID.IsZero() && other.allowsPrefix(Admin, "") {
			return nil
		}
	}
	return fmt.Errorf("%q is the last principal with admin on every key; add another first", record.Name)
}

// PlanFirstRecord returns the transaction that enters the first admin into the
// ledger, unless a record of that name exists.
func PlanFirstRecord(firstAdmin *Principal) transaction.Request {
	request := newRecordRequest(&firstAdmin.Record)
	request.Principal = firstAdmin.nameBytes
	request.Conditions = []transaction.Condition{{Kind: transaction.KeyAbsent, Key: request.Writes[0].Key}}
	return request
}

// ListNewPins returns the certificates that record pins, and that previous does not. Either may be nil.
func ListNewPins(previous, record *Record) (hashes []string) {
	for index := 0; record != nil && index < len(record.Credentials); index++ {
		credential := record.Credentials[index]
		if credential.CertificateSHA256 != "" && !slices.Contains(hashes, credential.CertificateSHA256) && (previous == nil || !slices.Contains(previous.Credentials, credential)) {
			hashes = append(hashes, credential.CertificateSHA256)
		}
	}
	return hashes
}

// AddPinWrites makes the request that replaces previous with record also write the pin key of each certificate that it pins or releases.
// The leader compares that key with the authorization of each request that the certificate sends under its common name.
func AddPinWrites(request *transaction.Request, previous, record *Record) {
	for _, hash := range ListNewPins(previous, record) {
		request.Writes = append(request.Writes, transaction.Write{Key: transaction.GetPinKey(hash), Value: []byte(record.Name)})
	}
	for _, hash := range ListNewPins(record, previous) {
		request.Writes = append(request.Writes, transaction.Write{Key: transaction.GetPinKey(hash), Delete: true})
	}
}

func newRecordRequest(record *Record) transaction.Request {
	return transaction.Request{Writes: []transaction.Write{
		{Key: transaction.GetPrincipalKey(record.Name), Value: record.Encode()},
		{Key: []byte(transaction.PrincipalRevisionKey), Value: []byte(record.Name)},
	}}
}

func newUnchangedCondition(item transaction.Item) transaction.Condition {
	if item.ID.IsZero() {
		return transaction.Condition{Kind: transaction.KeyAbsent, Key: item.Key}
	}
	return transaction.Condition{Kind: transaction.IDEquals, Key: item.Key, ID: item.ID}
}
