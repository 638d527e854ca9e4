package node

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/service"
)

func TestRequestKeysAreSplitIntoBoundedQueries(t *testing.T) {
	var expectedKeys, actualKeys []service.RequestKey
	for number := range uint64(500) {
		expectedKeys = append(expectedKeys, service.RequestKey{Principal: []byte{}, ClientID: []byte("a&b=c; %\xff.0@aaaaaaaa"), Number: 1<<63 + number})
	}
	for len(actualKeys) < len(expectedKeys) {
		query, keyCount := encodeRequestKeys(expectedKeys[len(actualKeys):])
		require.Less(t, len(query), maxRequestKeyQueryBytes+100)
		values, err := url.ParseQuery(string(query))
		require.NoError(t, err)
		keys, err := decodeRequestKeys(values)
		require.NoError(t, err)
		require.Len(t, keys, keyCount)
		actualKeys = append(actualKeys, keys...)
	}
	require.Equal(t, expectedKeys, actualKeys)
}
