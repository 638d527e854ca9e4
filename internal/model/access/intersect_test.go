package access

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIntersectionAllowsExactlyWhatBothRecordsAllow(t *testing.T) {
	random, prefixes := rand.New(rand.NewPCG(1, 2)), []string{"", "a", "ab", "abc", "ac", "b"}
	credentials := []Credential{{CommonName: "gate"}, {CommonName: "crane"}, {TokenSHA256: ComputeHash(nil)}}
	generateRecord := func() Record {
		record := Record{Name: "gate", Revoked: random.IntN(20) == 0}
		if !record.Revoked {
			first := random.IntN(len(credentials))
			record.Credentials = credentials[first : first+1+random.IntN(len(credentials)-first)]
			for range random.IntN(4) {
				record.Grants = append(record.Grants, Grant{Prefix: prefixes[random.IntN(len(prefixes))], Rights: 1 + Rights(random.IntN(int(AllRights)))})
			}
		}
		return record
	}
	for range 2000 {
		left, right := generateRecord(), generateRecord()
		common := IntersectRecords(left, right)
		require.NoError(t, common.Validate())
		require.Equal(t, left.Revoked || right.Revoked, common.Revoked)
		for _, prefix := range prefixes {
			for rights := Read; rights <= Admin; rights <<= 1 {
				require.Equal(t, left.allowsPrefix(rights, prefix) && right.allowsPrefix(rights, prefix), common.allowsPrefix(rights, prefix), "%+v and %+v", left, right)
			}
		}
		for _, credential := range credentials {
			require.Equal(t, slices.Contains(left.Credentials, credential) && slices.Contains(right.Credentials, credential), slices.Contains(common.Credentials, credential))
		}
	}
}
