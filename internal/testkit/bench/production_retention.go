package bench

import (
	"context"
	"fmt"
	"time"

	"hubbard.example/ledgerkv/client"
	"hubbard.example/ledgerkv/ledger"
)

const retentionLagMetric = "ledgerkv_retention_lag_seconds"

// setEventRetention does nothing in a run without retention. A duration of 0 removes the policy.
func (p *production) setEventRetention(ctx context.Context, duration time.Duration) error {
	if p.load.options.EventRetention == 0 {
		return nil
	}
	admin, err := client.New(p.cluster.GetClientOptions())
	if err != nil {
		return err
	}
	defer admin.Close()
	prefix := p.load.history.keys.events.prefix
	current, err := admin.GetRetention(ctx)
	if err == nil {
		_, err = admin.PutRetention(ctx, client.RetentionChange{Prefix: prefix, Duration: duration, Confirm: prefix, TransactionID: current.TransactionID})
	}
	if err != nil {
		return fmt.Errorf("set the retention of %s to %s: %w", prefix, duration, err)
	}
	return nil
}

// hasRetentionSettled reports whether the backlog is gone, and events expire as fast as handoffs add them.
func (p *production) hasRetentionSettled(elapsed time.Duration, gauges metricValues) bool {
	const maxLagSeconds = 2
	retention := p.load.options.EventRetention
	return retention == 0 || elapsed > retention+2*maxLagSeconds*time.Second && gauges[retentionLagMetric] < maxLagSeconds
}

// expiringPut is an event that no cut has yet removed.
type expiringPut struct {
	key     keyIndex
	version ledger.Version
}

// applyRetention removes from the model the events that record deletes on behalf of the policy, or cuts. An event is put only once.
func (s *recordStream) applyRetention(record *ledger.Record) error {
	for _, write := range record.Writes {
		if string(write.Key) == ledger.CutsKey {
			change, err := ledger.DecodeCutChange(write.Value, record.ID.Version)
			if err != nil {
				return newCheckError("ledger record %s: %v", record.ID, err)
			}
			for through := change.Cuts.GetCut(s.state.recorded.keys.events.prefix).Through; len(s.expiring) > 0 && s.expiring[0].version <= through; s.expiring = s.expiring[1:] {
				s.state.revisions[s.expiring[0].key].isDelete = true
			}
		} else if write.Expires || write.Delete && string(record.Principal) == ledger.RetentionPrincipal {
			key, isKnown := s.state.recorded.keys.parseKey(write.Key)
			if !isKnown || int(key) >= len(s.state.revisions) {
				return newCheckError("ledger record %s writes the unknown key %.100q under a retention policy", record.ID, write.Key)
			}
			if s.state.revisions[key].isDelete = write.Delete; write.Expires {
				s.expiring = append(s.expiring, expiringPut{key, record.ID.Version})
			}
		}
	}
	return nil
}
