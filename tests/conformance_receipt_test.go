//go:build process

package tests

import (
	"bytes"
	"context"
	"testing"

	"hubbard.example/ledgerkv/internal/testkit/conformance"
	"hubbard.example/ledgerkv/internal/testkit/localcluster"
)

func TestConformanceOfAnAuthorsReceipt(t *testing.T) {
	runWithEachClient(t, func(ctx context.Context, t *testing.T, program []string) {
		cluster := startCluster(ctx, t, localcluster.Options{NodeCount: 1, UseTLS: true})
		startTerminal := func(name string, grants ...string) *driverProcess {
			return startDriver(ctx, t, program, conformance.Configuration{Credentials: issueTerminalCredentials(ctx, t, cluster.AdminDirectory, name, grants...)})
		}
		// The first has the grants of docs/operations/security.md.
		gate := startTerminal("gate", "--grant", "read,write:container/", "--grant", "write:event/")
		sensor := startTerminal("sensor", "--grant", "write:event/")
		newReceiptCommand := func(write conformance.Message) conformance.Command {
			return conformance.Command{Operation: conformance.GetReceipt, Position: write.TransactionID}
		}
		verifyReceipt := func(author *driverProcess, write conformance.Message) {
			receipt := author.runCommand(newReceiptCommand(write))[0].Value
			runWithInput(ctx, t, 0, bytes.NewReader(receipt), "receipt", "verify", "-", "--trust", cluster.TrustPath)
		}

		gate.putValue("container/G", []byte("ship"))
		handoff := gate.runCommand(newCommit(formatEntry(`{"writes":[{"key":"container/G","value":"yard"},{"key":%q,"value":"moved"}]}`, "event/G/1")))[0]
		reading := sensor.putValue("event/G/2", []byte("sealed"))
		overwrite := sensor.putValue("event/G/1", []byte("replaced"))
		gate.runCommand(newCommit(formatEntry(`{"writes":[{"key":%q,"delete":true}]}`, "event/G/2")))
		afterDelete := sensor.putValue("event/G/2", []byte("again"))

		verifyReceipt(gate, handoff)
		verifyReceipt(sensor, reading)
		gate.requireFailure(newReceiptCommand(reading), "permission_denied", "")
		for _, write := range []conformance.Message{handoff, overwrite, afterDelete} {
			sensor.requireFailure(newReceiptCommand(write), "permission_denied", "")
		}
	})
}
