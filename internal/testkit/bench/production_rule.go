package bench

import (
	"context"
	"fmt"
	"strings"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/internal/model/transaction"
)

// holdKeyPrefix is that of a background workload, so the checks of the main load skip the holds.
const holdKeyPrefix = backgroundKeyPrefix + "hold/"

// addHoldRule makes every handoff depend on a rule. Its holds sort between the prefixes
// of the containers but belong to none, so the leader checks each handoff and refuses none.
func (p *production) addHoldRule(ctx context.Context) error {
	admin, err := client.New(p.cluster.GetClientOptions())
	if err != nil {
		return err
	}
	defer admin.Close()
	keys := p.load.history.keys
	containers := keys.containers
	var holds client.Transaction
	for index := range p.HoldCount {
		id := strings.TrimPrefix(keys.formatKey(containers.first+keyIndex(index*containers.count/p.HoldCount)), containers.prefix)
		holds.Writes = append(holds.Writes, client.Write{Key: fmt.Sprintf("%s%s-%d/customs", holdKeyPrefix, id, index), Value: []byte("inspection")})
		if len(holds.Writes) == transaction.MaxOperationCount || index == p.HoldCount-1 {
			if _, err := admin.Commit(ctx, holds); err != nil {
				return fmt.Errorf("place the holds: %w", err)
			}
			holds.Writes = nil
		}
	}
	rule := client.Rule{Name: "hold", Write: containers.prefix + "{id}", RequiresAbsent: holdKeyPrefix + "{id}/"}
	if _, err := admin.PutRules(ctx, client.RuleSet{Rules: []client.Rule{rule}}); err != nil {
		return fmt.Errorf("add the rule: %w", err)
	}
	return nil
}
