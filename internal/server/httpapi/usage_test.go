package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/internal/server/service"
)

func TestOnlyAFailureThatTheRequestCausedIsARefusal(t *testing.T) {
	for failure, expected := range map[*service.Error]int{
		nil:                                  0,
		{Code: service.CodeNotFound}:         0,
		{Code: service.CodeTimeout}:          0,
		{Code: service.CodeConditionFailed}:  1,
		{Code: service.CodePermissionDenied}: 1,
		{Code: service.CodeUnauthenticated, Principal: new("gate")}: 0,
	} {
		require.Equal(t, expected, countRefusal(failure), "failure %+v", failure)
	}
}
