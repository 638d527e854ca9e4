package bench

import (
	"encoding/base64"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"hubbard.example/ledgerkv/ledger"
)

func TestBackgroundWorkloadRefusesEachWrongPage(t *testing.T) {
	reader := &backgroundJob{backgroundWorkload: backgroundWorkloads["full-scans"], datasetIDs: []ledger.TransactionID{{Term: 2, Version: 10}, {Term: 2, Version: 11}}}
	formatItem := func(keyIndex, valueIndex, idIndex int) string {
		return fmt.Sprintf(`{"key":%q,"value_base64":%q,"transaction_id":"%s"}`,
			getRowKey(keyIndex), base64.StdEncoding.EncodeToString(smallRows.buildWrites(valueIndex)[0].Value), reader.datasetIDs[idIndex])
	}
	checkPage := func(secondItem string, hasMore bool) error {
		_, err := reader.checkItems(fmt.Appendf(nil, `{"items":[%s%s],"has_more":%t}`, formatItem(0, 0, 0), secondItem, hasMore), expectedItems{step: 1, count: 2})
		return err
	}
	second := "," + formatItem(1, 1, 1)
	require.NoError(t, checkPage(second, false))
	require.NoError(t, checkPage("", true))
	for _, wrong := range []string{"", second + second, "," + formatItem(0, 1, 1), "," + formatItem(1, 0, 1), "," + formatItem(1, 1, 0)} {
		require.ErrorIs(t, checkPage(wrong, false), ErrCheckFailed, wrong)
	}
}
