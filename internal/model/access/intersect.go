package access

import (
	"crypto/rand"
	"slices"
	"strings"

	"hubbard.example/ledgerkv/internal/model/transaction"
)

// IntersectRecords returns the record that has only the rights and the credentials of
// both left and right, and the lower of each rate. If they share no credential, it has one that no client can present.
func IntersectRecords(left, right Record) Record {
	if left.Revoked || right.Revoked {
		return Record{Name: left.Name, Revoked: true}
	}
	if !right.IncludesGrants(&left) {
		left.Grants = intersectGrants(left.Grants, right.Grants)
	}
	left.RateLimit.RequestsPerSecond = selectLowerRate(left.RateLimit.RequestsPerSecond, right.RateLimit.RequestsPerSecond)
	left.RateLimit.BytesPerSecond = selectLowerRate(left.RateLimit.BytesPerSecond, right.RateLimit.BytesPerSecond)
	left.Credentials = slices.DeleteFunc(slices.Clone(left.Credentials), func(credential Credential) bool { return !slices.Contains(right.Credentials, credential) })
	if len(left.Credentials) == 0 {
		left.Credentials = []Credential{{TokenSHA256: ComputeHash([]byte(rand.Text() + rand.Text()))}}
	}
	return left
}

// selectLowerRate takes 0 for no bound.
func selectLowerRate(left, right uint64) uint64 {
	if left == 0 || right == 0 {
		return max(left, right)
	}
	return min(left, right)
}

// intersectRights returns Create for Write and Create, because Write allows all that Create does.
func intersectRights(left, right Rights) Rights {
	common := left & right
	if common&Write == 0 && left&(Write|Create) != 0 && right&(Write|Create) != 0 {
		common |= Create
	}
	return common
}

// intersectGrants omits the grants beyond maxGrantCount, which only reduces the rights further.
func intersectGrants(left, right []Grant) (common []Grant) {
	for _, leftGrant := range left {
		for _, rightGrant := range right {
			grant := Grant{Prefix: max(leftGrant.Prefix, rightGrant.Prefix), Rights: intersectRights(leftGrant.Rights, rightGrant.Rights)}
			if grant.Rights == 0 || !strings.HasPrefix(grant.Prefix, min(leftGrant.Prefix, rightGrant.Prefix)) {
				continue
			}
			if index := slices.IndexFunc(common, func(other Grant) bool { return other.Prefix == grant.Prefix }); index >= 0 {
				common[index].Rights |= grant.Rights
			} else {
				common = append(common, grant)
			}
		}
	}
	return common[:min(len(common), maxGrantCount)]
}

// ListRecordWrites returns the writes of the transaction that stores record.
func ListRecordWrites(record *Record) []transaction.Write {
	return newRecordRequest(record).Writes
}
