package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const exampleTimeEvidence = `{"format_version":1,"versions":[5,9],"ages_ms":[7000,20],"uncertain_periods":[{"start":3,"end":4,"is_open":false,"jump":-1}]}`

func TestTimeEvidenceEncoding(t *testing.T) {
	evidence, err := DecodeTimeEvidence([]byte(exampleTimeEvidence), 10)
	require.NoError(t, err)
	require.Equal(t, exampleTimeEvidence, string(evidence.Encode()))
	for minAge, expected := range map[time.Duration]Version{0: 9, time.Second: 5, 7 * time.Second: 5, 7*time.Second + 1: 0} {
		require.Equal(t, expected, evidence.FindLastVersion(minAge))
	}
	for _, fields := range []string{
		`"versions":[10],"ages_ms":[1]`, `"versions":[0],"ages_ms":[1]`, `"versions":[2,2],"ages_ms":[1,1]`, `"versions":[1,2],"ages_ms":[1,2]`,
		`"versions":[1],"ages_ms":[]`, `"versions":[1],"ages_ms":[-1]`, `"versions":[1],"ages_ms":[9223372036854775807]`, `"uncertain_periods":[{"start":2,"end":1}]`, `"other":1`,
	} {
		_, err := DecodeTimeEvidence([]byte(`{"format_version":1,`+fields+`}`), 10)
		require.Error(t, err, fields)
	}
}

func FuzzDecodeTimeEvidence(f *testing.F) {
	f.Add([]byte(exampleTimeEvidence))
	f.Fuzz(func(t *testing.T, value []byte) {
		if evidence, err := DecodeTimeEvidence(value, 10); err == nil {
			decoded, err := DecodeTimeEvidence(evidence.Encode(), 10)
			require.NoError(t, err)
			require.Equal(t, evidence, decoded)
		}
	})
}
