package client

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzDecodersAreAsStrictAsTheAPI requires that no input which a node refuses becomes a request that it accepts.
func FuzzDecodersAreAsStrictAsTheAPI(f *testing.F) {
	const writes = `"writes":[{"key":"a","value":"1"}]`
	for _, input := range []string{
		exampleJSON,
		`{"conditions":null,` + writes + `}`,
		`{"client_id":null,"request_number":null,` + writes + `}`,
		`{"client_id":"","request_number":0,` + writes + `}`,
		`{"client_id":"",` + writes + `}`,
		`{"request_number":0,` + writes + `}`,
		`{"client_id":"a","request_number":"01",` + writes + `}`,
		`{"client_id":"a","request_number":"\u0031",` + writes + `}`,
		`{"session":"short","request_number":"1",` + writes + `}`,
		`{"client_id":"","session":"0123456789abcdef0123456789abcdef","request_number":"1",` + writes + `}`,
		`{"conditions":[{"key":"a","value":"1","exists":null}],` + writes + `}`,
		`{"conditions":[{"key":"a","transaction_id":"0.0"}],` + writes + `}`,
		`{"conditions":[{"key":"a","transaction_id":"02.3"}],` + writes + `}`,
		`{"writes":[{"key":"a","value":"1","delete":null}]}`,
		`{"writes":[{"key":"a","value":"1","add":null}]}`,
		`{"writes":[{"key":"a","add":9,"max":null}]}`,
		`{"writes":[{"key":"a","add":9,"min":2,"max":1}]}`,
		`{"writes":[{"key":"a","value_base64":"YR=="}]}`,
		`{"writes":[{"key":"a","value_base64":"YQ\n=="}]}`,
	} {
		f.Add([]byte(input))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		decoder := NewTransactionDecoder(bytes.NewReader(input))
		decoded, err := decoder.DecodeTransaction()
		if err != nil {
			return
		}
		if _, err := decoder.DecodeTransaction(); err != io.EOF { //nolint:errorlint // It is returned as is.
			return
		}
		c, _ := startAPINodes(t, nil)
		response, err := c.options.NewHTTPClient(0).Post(c.options.Endpoints[0]+"/v1/transactions", contentTypeJSON, bytes.NewReader(input)) //nolint:noctx // The node is local.
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusBadRequest {
			return
		}
		_, err = c.Commit(t.Context(), decoded)
		require.ErrorIs(t, err, ErrInvalidRequest, "%s", input)
		for _, err := range ReadImportRows(bytes.NewReader(input), ImportOptions{}) {
			require.Error(t, err, "%s", input)
		}
	})
}
